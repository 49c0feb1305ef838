# The console skipped a log's items, and showed lost minutes as no traffic

**Found** by a model that tested 0.6.0 in Chromium.

| It showed | Cause | Fix |
|---|---|---|
| A log's pages skipped large items. Quick clicks were lost. | A page moved by 20, but an answer ends at 1 MiB. A button kept the offset of its last refresh. | A page reads on until it is full, and each click asks at once. |
| The rate was flat zero after a server's restart. | A server's share of the chart is in its memory. | `trend` says which points are `complete`, and the chart has a gap. |
| The chart of waits hid a put that still waited. | It times completed puts. | It says so. |
| A pasted step's id, or a key with a stray space, found nothing. | The text was only tried as it stood, as a key. | It is then tried without its spaces, and as an id. |
| A history's results stood beside live figures. | They were not dated. | They are, and can be searched again. |
| A name with partitions showed only the first. | | Each partition's page has the items and the rate of all. `trend` sums them. |
| An undeployed connector had no history. | The search was offered only with a description. | It is offered if the name has a history. |

Values keep their spaces, and a join's places are called groups. On a phone the search field is wide enough, and dead letters are named at the top.

**Test.** `server/console/test/support.test.js`, in a browser.

**Cost.** A page of large items takes several calls, once.

**Area:** operations
