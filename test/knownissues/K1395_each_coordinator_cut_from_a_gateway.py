"""If each coordinator is cut from another gateway, one gateway fails all its default reads.

Bug: only the leader's own answer can confirm a publication, and no member hears more gateways than the leader, so
nothing moves.

Cause: Quorum.listConfirmingMembers (internal/gateway/selection/quorum.go) and gatewayLinks
(internal/coordinator/gateway_links.go).

--control cuts only two of the three links.
"""

import time

from harness import IS_CONTROL, get_reason
from member_cluster import MemberCluster, report_result

ROUND_COUNT = 3

with MemberCluster(outbox_count=1, gateway_count=3, settings=dict(fault_injection=True)) as cluster:
    for index in range(2 if IS_CONTROL else 3):
        cluster.set_partition(f"coordinator-{index}", [f"gateway-{index}"], [f"gateway-{index}"])
    time.sleep(8)
    outcomes = {f"gateway-{index}": [] for index in range(3)}
    for _ in range(ROUND_COUNT):
        for gateway, reasons in outcomes.items():
            reasons.append(get_reason(*cluster.read_at(gateway, "probe")))
    failing = {gateway: reasons for gateway, reasons in outcomes.items() if "ok" not in reasons}
    report_result(not failing, f"gateways without an answer: {failing}; expected none")
