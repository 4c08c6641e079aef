"""A cluster with TLS and additional tokens, and the exit statuses of its checks."""

import json
import os
import sys
import traceback
from pathlib import Path

from harness import Cluster


class SetupError(Exception):
    """The set-up failed, or the trigger did not happen."""


class SecuredCluster(Cluster):
    """Has the generated tokens, and extra_tokens, which are entries of the token file."""

    def __init__(self, extra_tokens, **options):
        super().__init__(**(dict(member_count=1, replica_count=1, use_tls=True) | options))
        self.ca_path = self.directory + "/tls/ca.crt"
        self.write_tokens(extra_tokens)

    def write_tokens(self, extra_tokens):
        administrator = dict(
            name="administrator", token=self.tokens["administrator"], scopes=["read", "append", "admin"]
        )
        Path(self.directory, "tokens.new").write_text(json.dumps([administrator, *extra_tokens]))
        os.replace(self.directory + "/tokens.new", self.directory + "/tokens.yaml")


def get_bearer_header(token):
    return {"Authorization": "Bearer " + token["token"]}


def require(condition, description):
    if not condition:
        raise SetupError(description)


def run_main(check):
    """check returns None if the promise holds, and otherwise the wrong and the expected value."""
    try:
        failure = check()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(failure or "the promise holds")
    sys.exit(1 if failure else 0)
