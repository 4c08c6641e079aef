// Package cluster describes a genpin cluster: the YAML cluster file and the placement of keys and streams.
//
// A Config returned by Load, Parse or NewLoopback has its defaults applied and is valid. It is read-only once a
// node uses it. Placement is part of the data format: changing it requires a new format version.
package cluster

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"time"
)

// Role is the kind of process that a node runs.
type Role string

// The roles of a cluster.
const (
	RoleOutbox      Role = "outbox"
	RoleCoordinator Role = "coordinator"
	RoleStore       Role = "store"
	RoleGateway     Role = "gateway"
)

// StoreKind names one of the three stores.
type StoreKind string

// The stores of a cluster.
const (
	StoreFeature  StoreKind = "feature"
	StoreGraph    StoreKind = "graph"
	StoreDocument StoreKind = "document"
)

// StoreKinds lists the stores in their canonical order.
var StoreKinds = []StoreKind{StoreFeature, StoreGraph, StoreDocument}

// Engine names the storage engine of a store.
type Engine string

// The storage engines.
const (
	EngineMemory   Engine = "memory"
	EngineDisk     Engine = "disk"
	EnginePostgres Engine = "postgres"
)

// Config is the content of a cluster file. docs/configuration.md describes every key.
//
// Until the first change of a Raft group's members, the files of all nodes must agree on their names. Afterwards a file
// only says whom to contact, and overrides the addresses of the members that it lists. So a member can keep its name at
// a new address: edit every file, renew its certificate, and restart every node, the outbox nodes last.
type Config struct {
	// Path is the file that Load has read, or "".
	Path string `yaml:"-"`

	ClusterID string `yaml:"cluster_id"`
	// DataDirectory is the parent of every node directory that is not set explicitly.
	DataDirectory string `yaml:"data_directory,omitempty"`
	// BackupURL is a gocloud.dev/blob URL with the scheme s3 or file.
	BackupURL string `yaml:"backup_url,omitempty"`
	// InitialLoad creates the cluster closed: nothing is published before an Open record.
	InitialLoad bool `yaml:"initial_load,omitempty"`
	// FaultInjection serves FaultService, with which benchmarks and tests inject disk, network and process
	// faults. It is off because that service can stop a node and because unsynced writes are then held in
	// process memory. Turn it on only for test clusters. See journal/fault-injection.md.
	FaultInjection bool `yaml:"fault_injection,omitempty"`

	// EmulatedLinks delay the traffic between sites, for a benchmark or a demonstration on one machine.
	EmulatedLinks []EmulatedLink `yaml:"emulated_links,omitempty"`
	// PreferredSite is where the leaders are while its members are fit. Without it they are nearest to a majority.
	PreferredSite string `yaml:"preferred_site,omitempty"`

	LeaseTTL    time.Duration `yaml:"lease_ttl"`
	GrantWindow time.Duration `yaml:"grant_window"`
	Margin      time.Duration `yaml:"margin"`

	// ErasureDeadline is 0 for the default. Code reads GetErasureDeadline.
	ErasureDeadline time.Duration `yaml:"erasure_deadline,omitempty"`
	// ArchiveRetention is how far back a restore can go, beyond the second-newest backups. It is 0 by default, because
	// each backup of that time is kept. Set it to replay past reads. See journal/replay.md.
	ArchiveRetention time.Duration `yaml:"archive_retention,omitempty"`
	// ReadLogDirectory is where each gateway logs its answers. It is off by default, because it costs CPU and about the
	// request's size for each read. Set it to see what a caller was told. See journal/replay.md.
	ReadLogDirectory string `yaml:"read_log_directory,omitempty"`

	// DocumentCacheSize bounds the document bodies that each gateway keeps. A gateway uses another 1/64 of it to note
	// which bodies its clients hold.
	DocumentCacheSize ByteSize `yaml:"document_cache_size"`

	Checkpoint Checkpoint `yaml:"checkpoint"`
	Security   Security   `yaml:"security,omitempty"`

	Outbox       Outbox  `yaml:"outbox"`
	Coordinators []*Node `yaml:"coordinators"`
	Gateways     []*Node `yaml:"gateways"`
	Stores       Stores  `yaml:"stores"`

	portReservations []net.Listener
}

// Checkpoint says when a store replica writes a checkpoint: after Interval if anything changed, or as soon as
// that would free about LogSize of commit log. The replica adapts LogSize to the size of its data: it is lower for a
// small host, at least half of the data for a large one, and at most 48 MiB with the disk engine.
type Checkpoint struct {
	Interval time.Duration `yaml:"interval"`
	LogSize  ByteSize      `yaml:"log_size"`
}

// Security locates the files that `genpin certificates` generates.
type Security struct {
	TLSDirectory string `yaml:"tls_directory,omitempty"`
	TokenFile    string `yaml:"token_file,omitempty"`
}

// Outbox describes the outbox nodes.
type Outbox struct {
	// PartitionCount is the number of live partitions; the bulk partition is not counted.
	PartitionCount int           `yaml:"partition_count"`
	CutInterval    time.Duration `yaml:"cut_interval"`
	// BackfillEventsPerSecond limits all backfills together, except during the initial load.
	BackfillEventsPerSecond int         `yaml:"backfill_events_per_second"`
	Sets                    []OutboxSet `yaml:"sets"`
}

// OutboxSet is a group of nodes that replicate the same partitions.
type OutboxSet struct {
	Nodes []*Node `yaml:"nodes"`
}

// Stores describes the three stores.
type Stores struct {
	Feature  Store `yaml:"feature"`
	Graph    Store `yaml:"graph"`
	Document Store `yaml:"document"`
}

// Store describes one store.
type Store struct {
	ShardCount int    `yaml:"shard_count"`
	Engine     Engine `yaml:"engine"`
	// PostgresURL is the default of the replicas' PostgresURL.
	PostgresURL string `yaml:"postgres_url,omitempty"`
	// HistoryBudget bounds the bytes of superseded versions in each replica, unless it is 0. Code reads GetHistoryBudget.
	// It should be several times a replica's writes of one retention window. After a stall, a replica may hold twice the
	// budget for one window.
	HistoryBudget ByteSize `yaml:"history_budget,omitempty"`
	// CacheSize bounds the memory in which each host of the disk engine keeps what it has read or written, unless it is 0.
	// Code reads GetCacheSize.
	CacheSize ByteSize `yaml:"cache_size,omitempty"`
	// MissingCapabilities are those that an adapter of the document store lacks. The outbox refuses what needs them.
	MissingCapabilities []Capability `yaml:"missing_capabilities,omitempty,flow"`
	Replicas            []*Node      `yaml:"replicas"`
}

// Node describes one process.
type Node struct {
	Name string `yaml:"name"`
	// Site is the node's data centre. Either every node of a Config has one, or none.
	Site string `yaml:"site,omitempty"`
	// Shards are the shards that a store host holds when it first starts, ascending. It is not nil for a store host
	// of a loaded Config. It is empty for a host that waits for shards to be moved to it. Once a move has changed a
	// host's shards, the coordinators' placement overrides this. After a split, each stands for all its parts.
	Shards ShardList `yaml:"shards,omitempty,flow"`
	// Shard is the file's short form of Shards with one element. Code reads Shards.
	Shard int `yaml:"shard,omitempty"`
	// Address and HTTPAddress are where others reach the node, as host:port.
	Address     string `yaml:"address"`
	HTTPAddress string `yaml:"http_address"`
	// ListenAddress and HTTPListenAddress are optional; see GetListenAddresses.
	ListenAddress     string `yaml:"listen_address,omitempty"`
	HTTPListenAddress string `yaml:"http_listen_address,omitempty"`
	// DataDirectory is optional; see Config.GetNodeDirectory.
	DataDirectory string `yaml:"data_directory,omitempty"`
	// PostgresURL is the connection URL of a store replica with the postgres engine.
	PostgresURL string `yaml:"postgres_url,omitempty"`

	// Role, Store (replicas only) and Set (outbox nodes only) follow from the node's position in the file.
	Role  Role      `yaml:"-"`
	Store StoreKind `yaml:"-"`
	Set   int       `yaml:"-"`
}

// GetPostgresURL returns the connection URL of one of the store's replicas, or "" if it has none.
func (s *Store) GetPostgresURL(replica *Node) string {
	return cmp.Or(replica.PostgresURL, s.PostgresURL)
}

// GetStore returns the description of a store. It panics if kind is not in StoreKinds.
func (c *Config) GetStore(kind StoreKind) *Store {
	switch kind {
	case StoreFeature:
		return &c.Stores.Feature
	case StoreGraph:
		return &c.Stores.Graph
	case StoreDocument:
		return &c.Stores.Document
	}
	panic(fmt.Sprintf("unknown store kind %q", kind))
}

// ListNodes returns every node: outbox nodes, coordinators, store replicas, then gateways.
func (c *Config) ListNodes() []*Node {
	nodes := append(c.ListOutboxNodes(), c.Coordinators...)
	for _, kind := range StoreKinds {
		nodes = append(nodes, c.GetStore(kind).Replicas...)
	}
	return append(nodes, c.Gateways...)
}

// ListOutboxNodes returns the nodes of every outbox set, in set order.
func (c *Config) ListOutboxNodes() []*Node {
	var nodes []*Node
	for _, set := range c.Outbox.Sets {
		nodes = append(nodes, set.Nodes...)
	}
	return nodes
}

// ListReplicas returns the hosts that the cluster file assigns one shard to.
func (c *Config) ListReplicas(kind StoreKind, shard int) []*Node {
	var nodes []*Node
	for _, replica := range c.GetStore(kind).Replicas {
		if slices.Contains(replica.Shards, shard) {
			nodes = append(nodes, replica)
		}
	}
	return nodes
}

// FindNode returns the node with the given name, or nil.
func (c *Config) FindNode(name string) *Node {
	for _, node := range c.ListNodes() {
		if node.Name == name {
			return node
		}
	}
	return nil
}

// GetRetentionWindow returns how long a superseded generation stays readable.
func (c *Config) GetRetentionWindow() time.Duration {
	return c.LeaseTTL + c.GrantWindow + c.Margin
}

// ListAddresses returns the gRPC addresses of nodes.
func ListAddresses(nodes []*Node) []string {
	addresses := make([]string, len(nodes))
	for index, node := range nodes {
		addresses[index] = node.Address
	}
	return addresses
}
