# A callback that threw an Error heard items again

- **Found by** an independent model tester of the clients: `faults/clients/throwing_callback_repeats_items.py`. One `NoClassDefFoundError` at item
  10 brought items 1 to 9 a second time.
- **Cause.** Delivery caught only some throwables, and cleared its list only after the last callback.
- **Fix.** `News` removes each entry before calling, and reports whatever is thrown. Python and TypeScript run no code of the caller's
  there, apart from a standard future's callbacks.
- **Cost.** None.
- **Test.** `CallersTest.aCallbackThatThrowsAnErrorHearsEachItemOnce`.
