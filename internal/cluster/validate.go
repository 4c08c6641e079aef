package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bilmora/genpin/internal/limits"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

const nameRule = "1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit"

func newDefaultConfig() *Config {
	store := Store{ShardCount: 1, Engine: EngineMemory}
	return &Config{
		DataDirectory:     "data",
		LeaseTTL:          60 * time.Second,
		GrantWindow:       10 * time.Second,
		Margin:            5 * time.Second,
		DocumentCacheSize: 2 * GiB,
		Checkpoint:        Checkpoint{Interval: time.Hour, LogSize: 1 * GiB},
		Outbox:            Outbox{PartitionCount: 4, CutInterval: 15 * time.Millisecond, BackfillEventsPerSecond: 200_000},
		Stores:            Stores{Feature: store, Graph: store, Document: store},
	}
}

// complete derives each node's role, resolves paths against baseDirectory and validates the result.
func (c *Config) complete(baseDirectory string) error {
	if slices.Contains(c.ListNodes(), nil) {
		return errors.New("a list of nodes has an empty entry")
	}
	for set := range c.Outbox.Sets {
		for _, node := range c.Outbox.Sets[set].Nodes {
			node.Role, node.Set = RoleOutbox, set
		}
	}
	for _, node := range c.Coordinators {
		node.Role = RoleCoordinator
	}
	for _, node := range c.Gateways {
		node.Role = RoleGateway
	}
	for _, kind := range StoreKinds {
		if store := c.GetStore(kind); store.Engine == formerDiskEngine {
			store.Engine = EngineDisk
		}
		for _, node := range c.GetStore(kind).Replicas {
			node.Role, node.Store = RoleStore, kind
			if err := node.completeShards(); err != nil {
				return err
			}
		}
	}

	baseDirectory, err := filepath.Abs(baseDirectory)
	if err != nil {
		return err
	}
	paths := []*string{&c.DataDirectory, &c.Security.TLSDirectory, &c.Security.TokenFile, &c.ReadLogDirectory}
	for _, node := range c.ListNodes() {
		paths = append(paths, &node.DataDirectory)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(baseDirectory, *path)
		}
	}

	c.BackupURL = cmp.Or(c.BackupURL, c.getDefaultBackupURL())
	return c.validate()
}

// getDefaultBackupURL returns "" unless every node is on loopback.
func (c *Config) getDefaultBackupURL() string {
	if slices.ContainsFunc(c.ListNodes(), func(node *Node) bool { return !IsLoopback(node.Address) }) {
		return ""
	}
	// no_tmp_dir keeps temporary files beside their target, so that the final rename stays in one file system.
	directory := url.URL{Scheme: "file", Path: filepath.Join(c.DataDirectory, "_backups"), RawQuery: "create_dir=true&no_tmp_dir=true"}
	return directory.String()
}

func (c *Config) validate() error {
	if !namePattern.MatchString(c.ClusterID) {
		return fmt.Errorf("cluster_id %q must be %s", c.ClusterID, nameRule)
	}
	errs := []error{
		checkPositive("lease_ttl", c.LeaseTTL),
		checkPositive("grant_window", c.GrantWindow),
		checkPositive("margin", c.Margin),
		checkPositive("document_cache_size", c.DocumentCacheSize),
		checkPositive("checkpoint.interval", c.Checkpoint.Interval),
		checkPositive("checkpoint.log_size", c.Checkpoint.LogSize),
		checkPositive("outbox.cut_interval", c.Outbox.CutInterval),
		checkPositive("outbox.backfill_events_per_second", c.Outbox.BackfillEventsPerSecond),
		c.validateErasureDeadline(),
		c.validateGroups(),
		c.validateNodes(),
		c.validateSites(),
		c.validateEmulatedLinks(),
	}
	for _, kind := range StoreKinds {
		errs = append(errs, c.validateStore(kind))
	}
	if (c.Security.TLSDirectory == "") != (c.Security.TokenFile == "") {
		errs = append(errs, errors.New("security.tls_directory and security.token_file must be set together"))
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	if c.BackupURL == "" {
		return errors.New("backup_url is required unless every node's address is on loopback")
	}
	return checkBackupURL(c.BackupURL)
}

// checkBackupURL refuses the forms in which the blob drivers would not use the location that the URL seems to name. The first
// release accepted them, so giving them that meaning would abandon its backups.
func checkBackupURL(backupURL string) error {
	parsed, err := url.Parse(backupURL)
	switch {
	case err != nil || parsed.Scheme != "s3" && parsed.Scheme != "file" || parsed.Scheme == "s3" && parsed.Host == "":
		return errors.New("backup_url must be an s3 or file URL, such as s3://bucket?region=eu-west-1 or file:///mnt/backups")
	case parsed.Scheme == "s3" && strings.Trim(parsed.Path, "/") != "":
		return fmt.Errorf("backup_url has the path %q, which an s3 URL ignores. If the cluster has run with this URL, remove the path: "+
			"its backups were written without it. For a new cluster, replace the path by the parameter prefix=%s/", parsed.Path, strings.Trim(parsed.Path, "/"))
	case parsed.Scheme == "file" && parsed.Host == ".":
		return fmt.Errorf("backup_url has the relative path %q, which would depend on each node's working directory; "+
			"write the absolute path of the directory that has the backups, as in file:///mnt/backups", "."+parsed.Path)
	case parsed.Scheme == "file" && (parsed.Host != "" && parsed.Host != "localhost" || parsed.Path == ""):
		return fmt.Errorf("backup_url must have an absolute path after file://, as in file:///mnt/backups; "+
			"this URL has the host %q, which is ignored, and the path %q", parsed.Host, parsed.Path)
	}
	return nil
}

func checkPositive[T time.Duration | ByteSize | int](key string, value T) error {
	if value <= 0 {
		return fmt.Errorf("%s %v must be positive", key, value)
	}
	return nil
}

func (c *Config) validateGroups() error {
	setCount := len(c.Outbox.Sets)
	switch {
	case setCount == 0:
		return errors.New("outbox.sets must have at least one set")
	case c.Outbox.PartitionCount < setCount || c.Outbox.PartitionCount > limits.MaxPartitionCount:
		return fmt.Errorf("outbox.partition_count %d must be between the number of sets (%d) and %d", c.Outbox.PartitionCount, setCount, limits.MaxPartitionCount)
	case len(c.Coordinators) == 0:
		return errors.New("coordinators must have at least one node")
	}
	for index, set := range c.Outbox.Sets {
		if len(set.Nodes) == 0 {
			return fmt.Errorf("outbox.sets[%d].nodes must have at least one node", index)
		}
	}
	return nil
}

func (c *Config) validateStore(kind StoreKind) error {
	store := c.GetStore(kind)
	if store.ShardCount < 1 || store.ShardCount > SlotCount {
		return fmt.Errorf("stores.%s.shard_count %d must be between 1 and %d", kind, store.ShardCount, SlotCount)
	}
	if !slices.Contains([]Engine{EngineMemory, EngineDisk, EnginePostgres}, store.Engine) {
		return fmt.Errorf("stores.%s.engine %q must be memory, disk or postgres", kind, store.Engine)
	}
	if kind == StoreDocument && store.Engine == EnginePostgres {
		return errors.New("stores.document.engine must be memory or disk, because the postgres engine cannot search vectors")
	}
	if err := validateMissingCapabilities(kind, store.MissingCapabilities); err != nil {
		return err
	}
	for _, replica := range store.Replicas {
		for index, shard := range replica.Shards {
			if shard < 0 || shard >= store.ShardCount {
				return fmt.Errorf("node %q: shard %d must be between 0 and %d, as stores.%s.shard_count is %d", replica.Name, shard, store.ShardCount-1, kind, store.ShardCount)
			}
			if index > 0 && shard == replica.Shards[index-1] {
				return fmt.Errorf("node %q: shards lists shard %d twice", replica.Name, shard)
			}
		}
		if (store.Engine == EnginePostgres) != (store.GetPostgresURL(replica) != "") {
			return fmt.Errorf("node %q: postgres_url must be set if and only if stores.%s.engine is postgres; it is %s", replica.Name, kind, store.Engine)
		}
	}
	// A host that lists no shards gets them by moves, so it may hold any.
	hasUnlistedShards := slices.ContainsFunc(store.Replicas, func(replica *Node) bool { return len(replica.Shards) == 0 })
	for shard := range store.ShardCount {
		if !hasUnlistedShards && len(c.ListReplicas(kind, shard)) == 0 {
			return fmt.Errorf("stores.%s.replicas has no replica for shard %d; if it was moved, add it to the shards of its hosts", kind, shard)
		}
	}
	if err := checkPositive(fmt.Sprintf("stores.%s.cache_size", kind), store.GetCacheSize()); err != nil {
		return err
	}
	return checkPositive(fmt.Sprintf("stores.%s.history_budget", kind), c.GetHistoryBudget(kind))
}

func (c *Config) validateNodes() error {
	names := map[string]bool{}
	addressOwners := map[string]string{}
	for _, node := range c.ListNodes() {
		if !namePattern.MatchString(node.Name) {
			return fmt.Errorf("%s node name %q must be %s", node.Role, node.Name, nameRule)
		}
		if names[node.Name] {
			return fmt.Errorf("node name %q is used twice", node.Name)
		}
		names[node.Name] = true
		if node.Role != RoleStore && (node.Shard != 0 || node.Shards != nil || node.PostgresURL != "") {
			return fmt.Errorf("node %q: shards, shard and postgres_url apply only to store replicas", node.Name)
		}
		listenAddress, httpListenAddress := node.GetListenAddresses()
		for _, field := range []struct {
			key, address string
			isAdvertised bool
		}{
			{"address", node.Address, true},
			{"http_address", node.HTTPAddress, true},
			{"listen_address", listenAddress, false},
			{"http_listen_address", httpListenAddress, false},
		} {
			host, port, splitErr := net.SplitHostPort(field.address)
			portNumber, portErr := strconv.ParseUint(port, 10, 16)
			if splitErr != nil || portErr != nil || portNumber == 0 {
				return fmt.Errorf("node %q: %s %q must be host:port", node.Name, field.key, field.address)
			}
			if !field.isAdvertised {
				continue
			}
			if host == "" || net.ParseIP(host).IsUnspecified() {
				return fmt.Errorf("node %q: %s %q must name a host that others can reach; a wildcard belongs in listen_address or http_listen_address", node.Name, field.key, field.address)
			}
			if owner, found := addressOwners[field.address]; found {
				return fmt.Errorf("node %q: %s %q is already used by node %q", node.Name, field.key, field.address, owner)
			}
			addressOwners[field.address] = node.Name
		}
	}
	return nil
}
