package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/bilmora/genpin/internal/cluster"
)

// Gateway i of a local cluster listens on defaultPort+i for gRPC, and httpPortOffset higher for HTTP.
const (
	defaultPort    = 7400
	httpPortOffset = 80
)

// prepareLocalCluster loads the cluster file, or generates it at the first start. It rewrites an existing file
// only if addresses change: for a new --port, or because another program has taken or reserved a generated port.
func prepareLocalCluster(configPath string, options upFlags, isPortSet bool) (*cluster.Config, error) {
	config, err := cluster.Load(configPath)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		if config, err = newLocalConfig(options.siteCount, filepath.Join(options.directory, "data")); err == nil {
			config.InitialLoad = options.isInitialLoad
		}
	}
	if err != nil {
		return nil, err
	}
	if options.isInitialLoad && !config.InitialLoad {
		return nil, fmt.Errorf("--initial-load applies only to a new cluster, but %s exists", configPath)
	}
	if siteCount := len(config.ListSites()); options.siteCount != 0 && options.siteCount != siteCount {
		return nil, fmt.Errorf("--sites %d applies only to a new cluster, but %s exists with %d sites", options.siteCount, configPath, siteCount)
	}
	if len(config.Gateways) == 0 || slices.ContainsFunc(config.ListNodes(), func(node *cluster.Node) bool { return !cluster.IsLoopback(node.Address) }) {
		return nil, fmt.Errorf("%s must have a gateway, and only loopback addresses", configPath)
	}
	previousAddresses := listListenAddresses(config)

	movableNodes := config.ListNodes()
	if options.port != 0 {
		movableNodes = slices.DeleteFunc(movableNodes, func(node *cluster.Node) bool { return node.Role == cluster.RoleGateway })
		if err := prepareGatewayAddresses(config.Gateways, options.port, isNew || isPortSet); err != nil {
			return nil, err
		}
	}
	if !isNew && !config.ReservePorts(movableNodes) {
		config.ReleasePorts()
		if err := config.AssignPorts(movableNodes); err != nil {
			return nil, err
		}
	}
	if isNew || !slices.Equal(previousAddresses, listListenAddresses(config)) {
		err = config.Save(configPath)
	}
	return config, err
}

// listListenAddresses returns the gRPC and HTTP address of every node.
func listListenAddresses(config *cluster.Config) (addresses []string) {
	for _, node := range config.ListNodes() {
		addresses = append(addresses, node.Address, node.HTTPAddress)
	}
	return addresses
}

// prepareGatewayAddresses checks that the gateways can listen, after moving them to the ports from firstPort on if isMoved.
func prepareGatewayAddresses(gateways []*cluster.Node, firstPort int, isMoved bool) error {
	if maxPort := math.MaxUint16 - httpPortOffset - len(gateways); firstPort < 0 || firstPort > maxPort {
		return fmt.Errorf("--port %d must be between 0 and %d", firstPort, maxPort)
	}
	for index, gateway := range gateways {
		if isMoved {
			gateway.Address = cluster.FormatLoopbackAddress(firstPort + index)
			gateway.HTTPAddress = cluster.FormatLoopbackAddress(firstPort + index + httpPortOffset)
		}
		if !cluster.IsAddressFree(gateway.Address) || !cluster.IsAddressFree(gateway.HTTPAddress) {
			return fmt.Errorf("%s cannot listen on %s and %s: stop the program that uses them, or choose another --port", gateway.Name, gateway.Address, gateway.HTTPAddress)
		}
	}
	return nil
}
