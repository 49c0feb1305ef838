# Installing the clients

`pip install clients/python` failed, since setuptools wanted a folder where the script `build` is, and the package lacked its generated module. `npm install` of the folder gave
a package with no code. The Java client crashed beside Netty 4.1 or protobuf 4.33. `clients/install/check` now tries each way outside the checkout.

| Client | Chosen | Rejected |
|---|---|---|
| Python | The module of protoc 3.21 is committed, and a check compares it with the `.proto`. It loads with protobuf 4.21 and with PyPI's newest. | `grpcio-tools` at build time, whose output demands its own release of protobuf. Renaming `build`, which the manual of 0.3.0 names. |
| TypeScript | `prepare`, which npm runs for a folder too. It installs the folder's own tools first, as npm does not. | Committing `dist`. |
| TypeScript, from a git URL | A second `package.json` at the root, which builds and exports the folder. A check compares their versions and dependencies. | `#main::path:clients/typescript`, for which npm 11.19 still reads the root. |
| Java | A second artifact, `tidelock-client-shaded`. | Shading `tidelock-client` itself. `Payload` shows protobuf's `ByteString`, which existing programs and the server use. |

`ThrowawayCluster` still brings the server's own Netty and protobuf.

## The shaded client and proxies

It brings Netty 4.2, gRPC and protobuf 4. If your project has other versions of those, depend on `tidelock-client-shaded` instead, which has private copies. The release archive has it in `clients/java`.
With it, read bytes by `Payload.toByteArray()`, and test against `tidelock up`. It does not use epoll.

Up to 0.5.0 it dialled through `-Dhttps.proxyHost`, like other gRPC clients in Java, while the Python and TypeScript clients used no proxy. A service that
had a proxy for the internet so sent its sessions there too. Now none of the three uses one.

## Checks

`clients/python/check` lints, runs `mypy --strict`, builds the wheel and installs it in a new environment. It uses Debian's packages,
which `.ci/run` installs. After a change to `ports.proto`, run `clients/python/generate`. `clients/install/check` installs every client away from the checkout. `clients/conformance/check` runs one suite over all clients, as installed, against three real servers with TLS:
a killed leader, a paused one, killed clients, tokens, and the examples under `kill -9`.

`clients/typescript/check` lints, compiles strictly, and installs the packed client in an empty project. `clients/conformance/check` runs
that copy against real servers.
