"""A delayed attempt without the fencing field undoes a later call.

Bug: an HTTP caller sets the recall 0.5 without base_generation. Its request is delayed, so it repeats the call on
another connection, and then sets the recall 1. The first attempt arrives last, and the recall is 0.5 again.
Cause: the attempt has the same bytes as a new call, which must be applied (journal/fenced-calls.md).
--control sends base_generation, as docs/api.md says.
"""

import json
import sys

from harness import IS_CONTROL, Cluster, require

with Cluster(replica_count=1) as cluster:

    def extend_schema(request):
        status, body = cluster.call("gateway-0", "/v1/schema", request)
        require(status == 200, body)
        return body

    def create_request(recall):
        request = {"documents": {"dimension": 2, "metric": "METRIC_COSINE", "recall": recall}}
        if IS_CONTROL:
            request["base_generation"] = extend_schema({})["change_generations"][-1]
        return request

    extend_schema({"documents": {"dimension": 2, "metric": "METRIC_COSINE"}})
    first_request = create_request(0.5)
    payload = json.dumps(first_request).encode()
    delayed = cluster.connect_http("gateway-0")
    delayed.putrequest("POST", "/v1/schema")
    delayed.putheader("Content-Length", len(payload))
    delayed.endheaders()
    extend_schema(first_request)
    extend_schema(create_request(1))
    delayed.send(payload)
    delayed.getresponse().read()
    recall = extend_schema({})["documents"].get("recall", 1)
    print(f"the recall is {recall}, expected 1")
    sys.exit(int(recall != 1))
