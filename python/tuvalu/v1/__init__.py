"""The protobuf messages of the API, which the build generates."""
