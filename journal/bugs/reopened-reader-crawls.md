# A reopened reader's takes were unknown for a minute

- **Found by** an independent model tester of the clients: `faults/clients/reopened_reader_crawls.py`. A reader closed with its last item
  unacknowledged, which kept 23,000 refusals. The next session got a waiting item after 54 s.
- **Cause.** [Passing over earlier refusals](new-take-gets-old-refusal.md) took a round trip for each.
- **Fix.** After the first such refusal, `Takers` asks for as much of the kept range as fits the window. Those takes are settled, so they
  take no new item. A caller with a timeout waits a further second for them, as for a verdict.
- **Cost.** Kept items behind a refusal reach the client before anyone asks for them. A small window still takes a round trip for each
  windowful.
- **Test.** `test_kept_refusals_are_read_in_bulk_and_no_new_take_with_them` in the conformance suite.
