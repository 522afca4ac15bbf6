"""Unit tests of the checker. They need no cluster."""
