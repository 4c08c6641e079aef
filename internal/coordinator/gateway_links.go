package coordinator

import (
	"slices"
	"strings"

	policy "github.com/bilmora/genpin/internal/leadership"
	"github.com/bilmora/genpin/internal/membership"
)

// A coordinator's links are allGatewaysLink, and one for each gateway in the order of the names. Gateways beyond
// gatewayLinkCount share a link with an earlier one.
const (
	allGatewaysLink  = 0
	firstGatewayLink = 1
	gatewayLinkCount = 63
)

// gatewayLinks finds the gateways that a member does not hear. Only the leader can confirm a gateway's default reads, so
// the leadership moves to a member that hears more of them. A gateway that is down is silent for all, and moves nothing.
// The zero value is ready for use.
type gatewayLinks struct {
	checkCount int
	// lastActiveChecks has the latest checkCount at which each gateway had sent a request.
	lastActiveChecks map[string]int
}

// checkLinks takes the gateways that have sent a request since the previous call, and returns the links to gateways.
func (g *gatewayLinks) checkLinks(gateways []membership.Member, isActive map[string]bool) (links policy.Links) {
	g.checkCount++
	previous := g.lastActiveChecks
	g.lastActiveChecks = map[string]int{}
	compareNames := func(a, b membership.Member) int { return strings.Compare(a.Name, b.Name) }
	for index, gateway := range slices.SortedFunc(slices.Values(gateways), compareNames) {
		lastCheck, hasBeenActive := previous[gateway.Name]
		if isActive[gateway.Name] {
			lastCheck = g.checkCount
			hasBeenActive = true
		}
		if hasBeenActive && g.checkCount-lastCheck < gatewaySilenceCheckCount {
			g.lastActiveChecks[gateway.Name] = lastCheck
		} else {
			links.AddCutLink(firstGatewayLink + index%gatewayLinkCount)
		}
	}
	return links
}
