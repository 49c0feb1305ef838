# 200 pipelined HTTP requests were cut off unanswered

**Found by** an independent model reviewer of the libraries' limits.

**Cause.** A connection stops reading at 32 requests, but all that one read has brought is decoded, and Netty's codec fails past 128.

**Fix.** The codec has no such limit. The size of one read bounds it.

**Test.** `HttpPoolsTest.anyNumberOfPipelinedRequestsIsAnswered`.

**Area:** clients
