# Credentials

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
