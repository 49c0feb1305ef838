# In `examples/release`, a truck that is added again serves two jobs

A model that used 0.6.0 ran its start-up script twice. A booked truck was accepted again, and then served a second job, or made the first job's end a dead letter, which stalled the quay.

A pool refuses only the ids that it holds, and the example's held only free resources. A second pool now holds the booked ones. Each new resource enters and leaves it in one step, so a booked id is refused.
`booked_truck_is_added_again` shows it. Resources that were booked before the example is deployed again are covered from their next booking on.
