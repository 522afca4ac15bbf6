"""Checks of a recorded history. They perform no I/O.

Each safety check is a generator that yields once per comparison: None if it holds, otherwise the evidence.
"""
