# Collected bytes become json

- **Found by** an independent model tester. Opaque bytes that were collected and put again came back as a JSON object.
- **Cause.** Both print alike, and `collect` then said `done`.
- **Fix.** Plain `collect` stops at an opaque item and keeps it. `--json` adds `valueBase64`.
- **Cost.** `put` cannot put bytes, so they go back over HTTP or a library. Plain `take` prints them as before.
- **Tests.** `faults/clients/collected_bytes_become_json.py`, and `test_collect_gives_opaque_bytes_only_as_such`.
