"""A black-box history checker for Tuvalu. It uses only HTTP/JSON, the command line and process signals."""
