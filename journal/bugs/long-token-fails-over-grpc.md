# A token with 250 grants worked in no gRPC client

**Found by** an independent model reviewer of the libraries' limits.

**Cause.** gRPC accepted 8 KiB of headers and HTTP 32 KiB, and a token of any length was issued.

**Fix.** Both accept 48 KiB, and a token over 32 KiB is not issued. The message names the limit.

**Test.** `CredentialsTest.theLongestTokenThatIsIssuedWorksOverGrpcAndHttp`.

**Area:** security
