#!/usr/bin/env bash
# Regenerates src/genpin/v1 from the protobuf definitions. Requires the grpcio-tools package.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")"
python -m grpc_tools.protoc --proto_path ../api --python_out src --pyi_out src genpin/v1/{common,read,append}.proto
