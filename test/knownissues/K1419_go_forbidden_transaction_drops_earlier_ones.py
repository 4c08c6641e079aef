"""A forbidden transaction makes the Go producer drop the valid ones before it.

Bug: a producer whose token is limited to the group churn submits four transactions of churn and then one of billing.
The earlier ones are not saved. A permitted transaction gets PERMISSION_DENIED, and the forbidden one ErrProducerFailed,
so a caller that skips the refused transaction skips valid ones.

Cause: the producer combines queued transactions into one request, and Producer.run splits a refused request only for
the code INVALID_ARGUMENT. PERMISSION_DENIED, CAPABILITY_MISSING and UPGRADE_INCOMPLETE concern single events too.

--control names a group that the token may write but the schema lacks, which is refused with INVALID_ARGUMENT.
"""

import subprocess

from harness import IS_CONTROL
from secured_cluster import SecuredCluster, build_go_program, require, run_main

TOKEN = dict(
    name="churn-team",
    token="churn-0123456789abcdefghijkl",
    scopes=["append"],
    streams=["churn-*"],
    feature_groups=["churn", "unknown"],
)


def check():
    with SecuredCluster([TOKEN]) as cluster:
        program = build_go_program("forbidden_transaction.go", cluster.directory)
        cluster.extend_schema(
            {
                "feature_groups": [
                    {"name": name, "columns": [{"name": "x", "type": "COLUMN_TYPE_INT64"}]}
                    for name in ("churn", "billing")
                ]
            }
        )
        command = [
            program,
            cluster.nodes["gateway-0"]["address"],
            cluster.ca_path,
            TOKEN["token"],
            "unknown" if IS_CONTROL else "billing",
        ]
        expected = ["saved"] * 4 + ["INVALID_ARGUMENT" if IS_CONTROL else "PERMISSION_DENIED"]
        for _ in range(5):
            outcomes = subprocess.run(command, capture_output=True, text=True, timeout=30).stdout.split()
            require(len(outcomes) == len(expected), f"the program printed {outcomes}")
            if outcomes != expected:
                return f"the outcomes are {outcomes}, expected {expected}"


run_main(check)
