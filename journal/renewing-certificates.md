# Renewing certificates without a restart

**Problem.** Each of a server's three ports read the certificate once, so a renewal needed a restart.

| Option | Outcome |
|---|---|
| New TLS contexts at each renewal | Not built. gRPC takes its context once, so four contexts would each need a wrapper. |
| One key manager, which every handshake asks | Built. An alias names one certificate for good, since a handshake asks for the chain and the key separately. Its cost for a handshake was not measured. |
| A signal, a command or file events to start a renewal | Not built. Reading two small files each second also follows a mounted secret, as for `revoked.txt`. |
| Following a new authority too | Not built. A new one is needed when a key is lost, and then open connections and tokens must end as well. |

Two files cannot be replaced at one instant, so a server takes a pair only once it passes the checks that clients and peers will make.

The authority's certificate expires with the first servers' ones, so renewing only those would have gained nothing after ten years. `--renew-authority` signs it again with the same key.

**Tests.** `CertificateWatchTest`, `TransportTest` and `faults/security/certificates_are_renewed.py`.

## Files that are not taken up

It keeps its earlier certificate while the new one does not fit the key, lacks its host, is outside its dates or is from another authority. Its log and `status` say why,
and `status --check` fails. The metric `certificate_expiry_timestamp_seconds` and `status --json` give the expiry of the one in use.
