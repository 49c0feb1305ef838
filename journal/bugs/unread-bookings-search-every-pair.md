# Bookings that nobody reads make a search try every pair

The cluster's simulator found it, as a seed that ran for over ten minutes. It is open, and 0.6.0 has it too. With 400 requests in a bag, and 400 fitting items in each of two pools, a first reader had no booking after 20 s.

**Cause.** The rule that joins the three is decided last, and fails since its output has no take. That failure is blamed on the choices in both pools, so the search tries each pair for each request. A take that comes meanwhile waits for it.

No fix has been tried. One would not blame a rule's inputs for an output that can take no item at all. `unread_bookings_search_every_pair` shows the bug.

The simulator's audit of its harbour now reads each booking as it makes it, and checks the same. Its storm still lets them pile up.
