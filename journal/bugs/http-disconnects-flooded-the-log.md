# HTTP clients that disconnected flooded the log

- **Found by** a model tester, whose run of 9 minutes logged 4,818 stack traces with `epoll_ctl(..) failed`.
- **Cause:** A connection resumes reading after each response. If the client's input has ended meanwhile, Netty's epoll transport fails that with an `UncheckedIOException`, which counted as unexpected.
- **Fix:** After the end of the input, that exception closes the connection silently. It costs nothing.
- **Test:** `HttpConnectionTest.logsNoWarningForAClientThatEndsItsOutputBeforeTheResponse`. Its first version passed without the fix, because Netty closes the socket before it reports the failure.
