# The monitoring port dropped the request of a half-closed connection

- **Found by** a model. A client such as `nc`, which ends its output after the request, got no response from a coordinator or storage node. The previous release responded.
- **Cause.** The [new listener](idle-connections-fail-probes.md) had Netty's default, which closes a connection at the end of its input.
- **Fix.** It closes such a connection after the response, or at once if there was no request.
- **Cost.** None.
- **Test.** `MonitoringServerTest.respondsAfterAHalfCloseAndClosesAConnectionWithoutARequest` failed before the fix.
