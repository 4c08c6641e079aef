"""`genpin export` needs gigabytes for a small group that has gained many columns.

Bug: 100,000 rows with one feature take 1 MB. After 4,000 columns are added to the schema, the export exceeds 3 GiB
within seconds, where the script kills it. With 2,000 columns it took 4.3 GiB.

Cause: export.shardFiles counts the stored bytes, but rowDecoder.addFeatures buffers a parquet.Value for every column of
the schema, for all rows of a 256 KiB response, and for four shards at a time.

--control adds no column.
"""

import time
from pathlib import Path

from bulk_check import PromiseViolation, run_check
from harness import IS_CONTROL

ROW_COUNT, ADDED_COLUMN_COUNT, MAX_RSS_MIB = 100_000, 4000, 3072


def check_memory(cluster):
    path = cluster.write_file("scores.csv", "id,score\n" + "".join(f"{index},1\n" for index in range(ROW_COUNT)))
    cluster.run_or_raise("load", path, "--group", "churn", "--id", "{id}")
    if not IS_CONTROL:
        columns = [{"name": f"flag_{index}", "type": "COLUMN_TYPE_FLOAT32"} for index in range(ADDED_COLUMN_COUNT)]
        cluster.extend_schema({"feature_groups": [{"name": "churn", "columns": columns}]})
        cluster.append_and_publish([{"put_node": {"id": "barrier", "type": "barrier"}}])
    export, peak_mib, deadline = (
        cluster.start_command("export", cluster.directory / "export"),
        0,
        time.monotonic() + 150,
    )
    while export.poll() is None and time.monotonic() < deadline:
        peak_mib = max(peak_mib, int(Path(f"/proc/{export.pid}/statm").read_text().split()[1]) // 256)
        if peak_mib > MAX_RSS_MIB:
            raise PromiseViolation(
                f"the export of {ROW_COUNT} rows with one value each took {peak_mib} MiB, expected at most {MAX_RSS_MIB} MiB"
            )
        time.sleep(0.02)
    return f"the export took {peak_mib} MiB"


run_check(check_memory, shard_count=4)
