"""Ranking an owner's documents by keywords ignores the read's timeout.

Bug: a keyword search with owner_id tokenizes all of the owner's documents again, in the gateway. For 90 Russian notes
of 4 KB that takes about 50 ms. 500 such reads on one stream, with the default timeout of 5 s, are all admitted and are
answered over 20 to 30 s. A read of one feature that another user of the same client sends a second later can wait for
them, far beyond its own timeout. (With 200 such streams, the gateway closes connections whose clients take every
result.)

Cause: read.Read.Complete ranks the own documents after the loop has released the read, where neither admission nor the
deadline nor cancellation applies. readStream.sendResults completes the results of a stream one after another. The time
counts as "unsent", so unsentResults.checkCallers takes it for a client that does not read.

--control searches the same documents by vector.
"""

import random
import struct
import sys
import time

from harness import (
    IS_CONTROL,
    STREAM_CONTEXTS,
    decode_fields,
    encode_field,
    encode_frame,
    encode_read_batch,
    receive_frame,
)
from host_cluster import HostCluster

DOCUMENT_COUNT, READ_COUNT, SMALL_READ_ID, MAX_SECONDS = 90, 500, 1_000_000, 8
WORDS = ["отмена", "договор", "плата", "счет", "для", "устройство", "хочет", "тариф", "сменить", "и", "в", "на"]

with HostCluster() as cluster:
    cluster.extend_schema(
        {
            "documents": {"dimension": 2, "metric": "METRIC_COSINE"},
            "keywords": {},
            "feature_groups": [{"name": "usage", "columns": [{"name": "minutes", "type": "COLUMN_TYPE_INT64"}]}],
        }
    )
    cluster.append_visible([{"put_features": {"entity_id": "bob", "group": "usage", "values": {"minutes": 42}}}])
    cluster.append_visible(
        [
            {
                "put_own_document": {
                    "owner_id": "ann",
                    "document": {
                        "id": f"call-{index}",
                        "text": " ".join(random.choices(WORDS, k=1500)).encode()[:4000].decode(errors="ignore"),
                        "vector": [1, index],
                    },
                }
            }
            for index in range(DOCUMENT_COUNT)
        ]
    )
    ranking = encode_field(1, struct.pack("<ff", 1, 0)) if IS_CONTROL else encode_field(11, "тариф")
    stream = cluster.open_direct_stream("gateway-0", STREAM_CONTEXTS)
    start = time.monotonic()
    stream.sendall(
        encode_read_batch(encode_field(3, encode_field(8, "ann") + encode_field(4, 1) + ranking), READ_COUNT)
    )
    time.sleep(1)
    stream.sendall(
        encode_frame(
            2,
            encode_field(1, encode_field(1, SMALL_READ_ID) + encode_field(3, encode_field(1, encode_field(1, "bob")))),
        )
    )
    seconds_by_id = {}
    while len(seconds_by_id) <= READ_COUNT:
        for number, result in decode_fields(receive_frame(stream)[1]):
            if number == 1:
                seconds_by_id[dict(decode_fields(result))[1]] = time.monotonic() - start
    small_seconds = seconds_by_id.pop(SMALL_READ_ID) - 1
    slowest_seconds = max(seconds_by_id.values())
    print(
        f"with a timeout of 5 s, the last search ended after {slowest_seconds:.1f} s and the small read after {small_seconds:.1f} s; expected at most {MAX_SECONDS} s"
    )
    sys.exit(1 if max(slowest_seconds, small_seconds) > MAX_SECONDS else 0)
