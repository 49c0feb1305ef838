# Installing the clients

`pip install clients/python` failed, since setuptools wanted a folder where the script `build` is, and the package lacked its generated module. `npm install` of the folder gave
a package with no code. The Java client crashed beside Netty 4.1 or protobuf 4.33. `clients/install/check` now tries each way outside the checkout.

| Client | Chosen | Rejected |
|---|---|---|
| Python | The module of protoc 3.21 is committed, and a check compares it with the `.proto`. It loads with protobuf 4.21 and with PyPI's newest. | `grpcio-tools` at build time, whose output demands its own release of protobuf. Renaming `build`, which the manual of 0.3.0 names. |
| TypeScript | `prepare`, which npm runs for a folder too. It installs the folder's own tools first, as npm does not. | Committing `dist`. |
| Java | A second artifact, `tidelock-client-shaded`. | Shading `tidelock-client` itself. `Payload` shows protobuf's `ByteString`, which existing programs and the server use. |

`ThrowawayCluster` still brings the server's own Netty and protobuf.
