"""Clients that call a cluster and record each call. Each client is one thread; all share one HistoryWriter."""
