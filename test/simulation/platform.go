package simulation

import (
	"errors"
	"math/rand/v2"
	"net/url"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/test/simulation/simbucket"
	"github.com/bilmora/genpin/test/simulation/simdisk"
	"github.com/bilmora/genpin/test/simulation/simnet"
)

const (
	// dataDirectory exists only on simulated disks.
	dataDirectory = "/genpin-simulation"
	grpcPort      = 1
	httpPort      = 2
	// An fsync takes between minSyncLatency and three times that long.
	minSyncLatency = 200 * time.Microsecond
)

// Platform is the machines of one cluster, and implements supervisor.Platform. Each node has its own machine.
type Platform struct {
	// Stack is the network of clients and tools. They share a machine.
	*simnet.Stack
	Seed uint64
	// Directory is a real one, for logs and other output.
	Directory string
	// Bucket is the backup location.
	Bucket *simbucket.Bucket

	network       *simnet.Network
	machinesMutex sync.Mutex
	machines      map[string]*machine
}

// machine is what outlasts the processes of a node.
type machine struct {
	*simnet.Machine

	mutex  sync.Mutex
	random *rand.Rand
	// disk belongs to process while that runs.
	disk *simdisk.Disk
	// isEdited is set if GetFS has returned disk while the node was down.
	isEdited  bool
	syncDelay time.Duration
	// process is the newest one, or nil.
	process *process
	// killEffect is that of the next SIGKILL.
	killEffect killEffect
}

// killEffect says what the sudden end of a process does to its machine.
type killEffect int

const (
	// dropUnsyncedWrites is SIGKILL with fault_injection on a real machine: the kernel closes the sockets, and only
	// durable data remains.
	dropUnsyncedWrites killEffect = iota
	// keepPageCache closes the sockets and loses nothing. Unsynced writes remain exposed to a later power loss.
	keepPageCache
	// losePower silences the sockets, and keeps a random part of the unsynced writes.
	losePower
)

func newPlatform(seed uint64, directory string) *Platform {
	network := simnet.New(seed)
	return &Platform{
		Stack:     network.AddMachine().NewStack(),
		Seed:      seed,
		Directory: directory,
		Bucket:    simbucket.New(),
		network:   network,
	}
}

// NewConfig implements supervisor.Platform. It creates the machines, so it can be called only once.
func (p *Platform) NewConfig(shape cluster.Shape, _ string) (*cluster.Config, error) {
	if p.machines != nil {
		return nil, errors.New("the simulated platform has a cluster already")
	}
	p.machines = map[string]*machine{}
	return cluster.Generate(shape, dataDirectory, func(config *cluster.Config) error {
		config.ClusterID = "simulation"
		// Each process replaces this with its own URL of Bucket.
		config.BackupURL = (&url.URL{Scheme: "file", Path: filepath.Join(p.Directory, "unused")}).String()
		for _, spec := range config.ListNodes() {
			_ = p.AddMachine(config, spec) // It never fails.
		}
		return nil
	})
}

// AddMachine implements supervisor.Platform. The machine is as far from the others as the first node of its site.
func (p *Platform) AddMachine(config *cluster.Config, spec *cluster.Node) error {
	p.machinesMutex.Lock()
	defer p.machinesMutex.Unlock()
	random := rand.New(rand.NewPCG(p.Seed, uint64(len(p.machines))))
	m := &machine{Machine: p.network.AddMachine(), disk: simdisk.New(), random: random}
	if neighbors := config.ListSiteNodes(spec.Site); spec.Site != "" && config.FindNode(spec.Name) == nil && len(neighbors) > 0 {
		neighbor := p.machines[neighbors[0].Name]
		for _, other := range p.machines {
			delay := p.network.GetDelay(neighbor.Machine, other.Machine)
			p.network.SetDelay(m.Machine, other.Machine, delay)
			p.network.SetDelay(other.Machine, m.Machine, delay)
		}
	}
	p.machines[spec.Name] = m
	spec.Address = m.FormatAddress(grpcPort)
	spec.HTTPAddress = m.FormatAddress(httpPort)
	return nil
}

// GetFS implements supervisor.Platform. The result is valid until the node's process starts or ends. What is
// changed while the node is down becomes durable before its next start.
func (p *Platform) GetFS(name string) vfs.FS {
	m := p.getMachine(name)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isEdited = m.process == nil || m.process.hasEnded
	return m.disk
}

func (p *Platform) getMachine(name string) *machine {
	p.machinesMutex.Lock()
	defer p.machinesMutex.Unlock()
	m := p.machines[name]
	if m == nil {
		panic("the simulated cluster has no node named " + name)
	}
	return m
}

func (m *machine) drawSyncLatency() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.syncDelay + minSyncLatency + time.Duration(m.random.Int64N(int64(2*minSyncLatency)))
}

// SetSyncDelay adds delay to every fsync of a node's machine.
func (p *Platform) SetSyncDelay(name string, delay time.Duration) {
	m := p.getMachine(name)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.syncDelay = delay
}

// SetRoundTrip adds half of roundTrip to each direction between the machines of two nodes.
func (p *Platform) SetRoundTrip(name, otherName string, roundTrip time.Duration) {
	one, other := p.getMachine(name).Machine, p.getMachine(otherName).Machine
	p.network.SetDelay(one, other, roundTrip/2)
	p.network.SetDelay(other, one, roundTrip/2)
}

// killWithEffect calls kill, which must send SIGKILL to the node's process if there is one, and gives that an effect.
func (p *Platform) killWithEffect(name string, effect killEffect, kill func(name string) error) error {
	m := p.getMachine(name)
	m.swapKillEffect(effect)
	err := kill(name)
	if isUnused := m.swapKillEffect(dropUnsyncedWrites) == effect; isUnused && effect == losePower {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.disk = m.disk.LosePower(m.random)
	}
	return err
}
