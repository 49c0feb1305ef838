# Crowds of clients

**Problem.** Ten Quaymarks have 12,000 clients, 1,333 for each of nine servers. At 120,000 puts a second most of them get an answer every 50 to 500 ms, so a message carries
one or two items. The batching that suits 1,200 busy clients does nothing for them.
