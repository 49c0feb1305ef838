# The console showed false things

**Found by** an independent model tester of the console, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| After a stall, a dead server stayed up for 8 s. | A poll rested for four times its last call. | It goes by the fastest of its last five. |
| A server that was cut off called the others down. | It cannot tell the two apart. | Without a majority in reach, the page says just that, and links to the others. |
| An undeployed connector went on flowing. | A failed `describe` only set a message. | It clears the figures, and greys the picture. |
| An error stayed beside an idle connector's steps. | Only a step cleared it. | The start of a trace does. |
| A buffer with one dead letter listed three. | `inspect` lists a connector's dead letters all together. | They have one row. |
| A connector that was being drained ranked as idle. | `top` ranked by puts. | It ranks by the greater of puts and takes, and the page shows both. |
| Six pages of one server all stopped. | Each trace kept one of the browser's six connections. | Two pages trace at a time, in turns. |

**Cost.** With more than two pages of one server in view, their latest steps are a sample.

**Tests.** `server/console/test/truth.test.js` and `failures.test.js`. The latter expected "down" and "stopped" from a server that was left
alone, and now expects "out of reach".

**Area:** operations
