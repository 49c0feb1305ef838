# Credentials

The manual has [today's rules](../docs/internals/credentials.md). This page has the reasons.

## Problem

Off loopback, servers must authenticate each other, and a client must be held to its own ports and client names.
Steps and failovers never wait for the catalog, and checking a client must not either.

## Options

None of these was measured; the choice rests on what each needs.

| Option | Against it |
|---|---|
| Tokens listed in the catalog | Revoking is one call, but a new or cut-off server cannot admit anyone, and the first token needs a cluster that already runs. |
| Client certificates | Awkward in browsers, `curl` and Prometheus, and lost at a proxy. |
| Tokens signed with a shared secret | Every server could mint an admin token. |
| **Tokens signed with the authority's private key** | Revoking means a file on every server. |

The last was chosen. Servers hold only the public key, which they have anyway. Verified tokens are cached, and expiry and
revocation are checked again on each request, so a long stream does not outlive its token.

One key signs both certificates and tokens, which keeps one secret to guard. The two cannot be confused: what is signed
for a token is ASCII that starts with `e`, and for a certificate DER that starts with 0x30.

## Loopback

Requiring a JSON content type of everyone would stop pages, but also a plain `curl -d`. Browsers send `Origin` with every
POST and programs do not, so the content type is required only with it. `Origin` alone does not stop DNS rebinding, where
the page is the same origin; the `Host` check does.

## A faulty `revoked.txt`

A line with no id was passed over, so a typing error left a lost token working. A running server could keep the last good list and log an
error, but the operator would still believe that the token is revoked. It cannot know which token was meant, so it accepts none. It answers 503
and not 401, because the clients wait through 503: a typing error then costs a pause and no sessions.

## Clear text

A given address that would expose the token is an error, since the user most likely forgot `TIDELOCK_CA`. A learnt one is dialled without the
token, since a loopback cluster may advertise its machine's name and needs none. Names are not resolved for the check: the answer could differ at the dial.

## When an installation does not start

The unit keeps the data in `/var/lib/tidelock` and restarts a server that fails. `journalctl -u tidelock` shows its log, and
a JVM that crashes leaves its report in `/var/log/tidelock`. The server can write nowhere else, apart from a `/tmp` of its own and
[`/dev/shm`](../docs/operations.md#witnesses).

| Sign | Cause |
|---|---|
| `status` cannot reach the cluster, or `/readyz` answers 503 | A new cluster is founded only once all three seeds answer. Check port 7402 in every direction. |
| `Network closed for unknown reason` | The command line spoke without TLS. Set `TIDELOCK_CA`. |
| A TLS error that names the host | The certificate lacks that name. Run `credentials init` with it, and copy the folder again. |
| The log says that it cannot read a file of the credentials | `/etc/tidelock/credentials` does not belong to the user `tidelock`. |

## Revocations in the catalog

Files on every server [came apart unnoticed](bugs/revoked-token-works-at-one-server.md). `credentials revoke` now adds the id to a set in the catalog that only grows, so a repeat or a late copy needs no version, and merging two histories or a backup is a union.
Each server still checks a token alone, against its view, so tokens work while the catalog is down.

| Question | Choice | Rejected |
|---|---|---|
| When the command returns | When each server in reach has the id, has run the token's `GrantWatch`es, and has had its engines check their saved requests | When the catalog has committed it. The periodic checks would leave up to 0.4 s, in which a waiting take still gets an item. |
| A server that was away | A leader refuses what it forwards with a revoked token, and it learns with its first heartbeat | Accepting no token until the catalog has answered. Steps would need the catalog after every restart. |
| Ids in `revoked.txt` | They count at that server, and `status` compares a digest of all that each refuses | Copying them into the catalog. Deleting a line would then no longer undo it. |
| Folders that wait for `adopt` | The stored view's revocations count, though the view is held back | |

A revocation does not know when its token expires, so none is ever dropped. Each takes about 80 bytes.

## What a token sees

Checking the caller was not enough, since [answers spoke of more](bugs/tenant-sees-other-tenants.md). `Visibility` copies into a new reply only what the grants cover, so a new field does not compile until somebody has decided on it.
Free text is withheld whole. Striking other tenants' names from it was rejected, since a connector may be called `shard` or `a`.

0.5.0 let any token read all of `/metrics`. A scraper would now have needed `--admin '*'`, which can also read items and remove servers, so there is a grant for metrics alone.
A server's own totals stay open to any token, so that a scraper which is not given the new grant keeps its alerts on servers.
