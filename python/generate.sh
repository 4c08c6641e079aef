#!/usr/bin/env bash
# Regenerates src/genpin/v1 from the protobuf definitions with a pinned generator. CI fails if that changes a file.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")"
prefix=${GENPIN_TOOLS_DIRECTORY:-/var/tmp/genpin-tools}/protoc-31.1

# The generated code requires a runtime that is at least as new, so this version sets the bound in pyproject.toml.
[[ -x $prefix/bin/protoc ]] || micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge libprotobuf=6.31.1
"$prefix/bin/protoc" --proto_path ../api --python_out src --pyi_out src genpin/v1/{common,read,append,direct}.proto
