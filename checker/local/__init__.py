"""Fault injection into a cluster that `tuvalu up` started on this machine. Runs on the main thread."""
