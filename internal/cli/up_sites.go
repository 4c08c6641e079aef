package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/bilmora/genpin/internal/cluster"
)

// localRoundTrips[i][j] is the emulated round trip between site i+1 and the earlier site j, in milliseconds.
var localRoundTrips = [][]time.Duration{{30}, {66, 40}, {80, 55, 30}, {45, 35, 50, 60}}

// upSite describes one site in an upResult.
type upSite struct {
	Name             string   `json:"name"`
	GatewayAddresses []string `json:"gateway_addresses"`
	Nodes            []string `json:"nodes"`
}

// newLocalConfig generates the cluster of "genpin up". With sites, each has a gateway and a replica of every shard.
func newLocalConfig(siteCount int, dataDirectory string) (*cluster.Config, error) {
	shape := cluster.DefaultShape
	if siteCount == 0 {
		return cluster.NewLoopback(shape, dataDirectory)
	}
	if maxSiteCount := len(localRoundTrips) + 1; siteCount < 2 || siteCount > maxSiteCount {
		return nil, fmt.Errorf("--sites %d must be between 2 and %d", siteCount, maxSiteCount)
	}
	shape.SiteCount = siteCount
	shape.GatewayCount = siteCount
	shape.ReplicaCount = siteCount
	if siteCount > 3 {
		shape.OutboxNodeCount = 5
		shape.CoordinatorCount = 5
	}
	config, err := cluster.NewLoopback(shape, dataDirectory)
	if err != nil {
		return nil, err
	}
	for index, roundTrips := range localRoundTrips[:siteCount-1] {
		for earlier, milliseconds := range roundTrips {
			config.EmulatedLinks = append(config.EmulatedLinks, cluster.EmulatedLink{
				Sites:     []string{cluster.GetGeneratedSite(earlier), cluster.GetGeneratedSite(index + 1)},
				RoundTrip: milliseconds * time.Millisecond,
			})
		}
	}
	return config, nil
}

func describeSites(config *cluster.Config) (sites []upSite) {
	for _, name := range config.ListSites() {
		site := upSite{Name: name}
		for _, spec := range config.ListSiteNodes(name) {
			site.Nodes = append(site.Nodes, spec.Name)
			if spec.Role == cluster.RoleGateway {
				site.GatewayAddresses = append(site.GatewayAddresses, spec.Address)
			}
		}
		sites = append(sites, site)
	}
	return sites
}

func writeUpSites(writer io.Writer, result upResult) {
	if len(result.Sites) == 0 {
		return
	}
	var rows []string
	for _, site := range result.Sites {
		var processIDs []string
		for _, name := range site.Nodes {
			processIDs = append(processIDs, strconv.Itoa(result.ProcessIDs[name]))
		}
		rows = append(rows, site.Name+"\t"+strings.Join(site.GatewayAddresses, " ")+"\t"+strings.Join(processIDs, " "))
	}
	writeTable(writer, "SITE\tGATEWAY\tPROCESSES", rows)
	fmt.Fprintf(writer, "\nWatch the sites with \"genpin status\" or at http://%s/. To lose one, run \"kill -STOP\" on its processes;\n"+
		"\"kill -CONT\" brings it back.\n", result.GatewayHTTPAddresses[0])
}
