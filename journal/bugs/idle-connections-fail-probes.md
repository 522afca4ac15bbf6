# Idle connections failed the liveness probe

A model tester held 300 connections open to `node.monitoring_port` without sending a request. Every probe of that coordinator or storage node then failed, which would make Kubernetes restart it.

The JDK's HTTP server closes the *new* connection at its limit, and offers no way to close another. `MonitoringListener` replaces it with Netty, which those roles already load, and closes the oldest of 256 connections.
It serves one request per connection, so a scraper reconnects for each scrape. The test is `MonitoringServerTest.idleConnectionsDoNotFailTheLivenessProbe`, which was expected to fail before.
