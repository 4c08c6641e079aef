package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/coordinator"
	"github.com/bilmora/genpin/internal/fault"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/outbox"
	"github.com/bilmora/genpin/internal/store"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/simulation/simnet"
)

const (
	// A process takes up to maxStartLatency to start. That also separates the phases of the nodes' timers.
	maxStartLatency = 100 * time.Millisecond
	// exitLatency passes before the supervisor learns of the end of a process. Nearby peers have noticed it by then.
	exitLatency   = 2 * time.Millisecond
	logTimeFormat = "15:04:05.000000"
)

var runFuncs = map[cluster.Role]node.RunFunc{
	cluster.RoleOutbox:      outbox.Run,
	cluster.RoleCoordinator: coordinator.Run,
	cluster.RoleStore:       store.Run,
	cluster.RoleGateway:     runGateway,
}

// process is the goroutines of one node. It implements supervisor.Process, fault.Process and wait.SimulatedProcess.
//
// Goroutines cannot be killed, so a process ends by losing its effects: its sockets are closed, the bucket refuses it,
// its log is discarded, and the machine continues with a copy of its disk. Its goroutines then shut down unobserved.
//
// Nor can they be stopped, so a pause blocks its sockets, fsyncs, bucket requests, and the sleeps and alarms of package
// wait, which include the ticks of Raft. Other timers still fire.
type process struct {
	machine   *machine
	stack     *simnet.Stack
	startTime time.Time
	cancel    context.CancelFunc
	// faultFS is the node's cache of unsynced writes, or nil.
	faultFS atomic.Pointer[fault.FS]
	ended   chan struct{}

	// The machine's mutex guards the remaining fields.
	output    io.WriteCloser
	isPaused  bool
	pauseTime time.Time
	hasEnded  bool
	resumed   sync.Cond
}

// StartProcess implements supervisor.Platform. It supports no arguments.
func (p *Platform) StartProcess(command supervisor.Command) (supervisor.Process, error) {
	config, err := cluster.Load(command.ConfigPath)
	if len(command.Arguments) > 0 {
		err = fmt.Errorf("arguments are %q: a simulated process takes none", command.Arguments)
	}
	if err != nil {
		return nil, errors.Join(err, command.Output.Close())
	}
	m := p.getMachine(command.Spec.Name)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	started := &process{
		machine:   m,
		stack:     m.NewStack(),
		startTime: time.Now().Add(time.Duration(m.random.Int64N(int64(maxStartLatency)))),
		ended:     make(chan struct{}),
		output:    command.Output,
	}
	started.resumed.L = &m.mutex
	m.process = started
	if m.isEdited {
		m.disk.SyncAll()
		m.isEdited = false
	}
	m.disk.BeforeSync = func() {
		time.Sleep(m.drawSyncLatency())
		started.WaitWhilePaused()
	}
	config.BackupURL = p.Bucket.NewURL(started.admitBucketRequest)
	options := node.Options{FS: m.disk, Network: started.stack, Process: started, LogHandler: newLogHandler(started)}
	ctx, cancel := context.WithCancel(wait.WithSimulatedProcess(context.Background(), started))
	started.cancel = cancel
	go func() {
		if err := started.runNode(ctx, config, command.Spec, options); err != nil {
			slog.New(options.LogHandler).Error("the process exits", "node", command.Spec.Name, "error", err)
		}
		started.end(keepPageCache)
	}()
	return started, nil
}

// newLogHandler writes times with the resolution of the simulated latencies, so that sort merges the nodes' logs.
func newLogHandler(output io.Writer) slog.Handler {
	formatTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey && attribute.Value.Kind() == slog.KindTime {
			attribute.Value = slog.StringValue(attribute.Value.Time().UTC().Format(logTimeFormat))
		}
		return attribute
	}
	return slog.NewTextHandler(output, &slog.HandlerOptions{ReplaceAttr: formatTime})
}

func (p *process) runNode(ctx context.Context, config *cluster.Config, spec *cluster.Node, options node.Options) error {
	if wait.Sleep(ctx, time.Until(p.startTime)) != nil {
		return nil
	}
	return node.RunProcess(ctx, config, spec.Name, options, backup.NewViewRecord(config), func(ctx context.Context, n *node.Node) error {
		faultFS, _ := n.FS.(*fault.FS)
		p.faultFS.Store(faultFS)
		return runFuncs[spec.Role](ctx, n)
	})
}

// Write appends to the node's log until the process ends.
func (p *process) Write(line []byte) (int, error) {
	p.machine.mutex.Lock()
	defer p.machine.mutex.Unlock()
	if p.hasEnded {
		return len(line), nil
	}
	return p.output.Write(line)
}

func (p *process) admitBucketRequest() error {
	p.WaitWhilePaused()
	select {
	case <-p.ended:
		return os.ErrProcessDone
	default:
		return nil
	}
}

func (p *process) end(effect killEffect) {
	m := p.machine
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if p.hasEnded {
		return
	}
	p.hasEnded = true
	p.isPaused = false
	if effect == losePower {
		p.stack.CutPower()
	} else {
		p.stack.Close()
	}
	if faultFS := p.faultFS.Load(); faultFS != nil {
		_ = faultFS.Flush() // A simulated disk accepts every write.
	}
	switch effect {
	case dropUnsyncedWrites:
		m.disk = m.disk.LosePower(nil)
	case keepPageCache:
		m.disk = m.disk.Clone()
	case losePower:
		m.disk = m.disk.LosePower(m.random)
	}
	_ = p.output.Close() // Every write has reported its result.
	close(p.ended)
	p.resumed.Broadcast()
	p.cancel()
}

func (p *process) setPaused(isPaused bool) {
	p.machine.mutex.Lock()
	defer p.machine.mutex.Unlock()
	p.isPaused = isPaused && !p.hasEnded
	p.pauseTime = time.Now()
	p.stack.SetPaused(p.isPaused)
	p.resumed.Broadcast()
}

func (*process) GetPID() int { return 1 }

func (p *process) Signal(signal os.Signal) error {
	switch signal {
	case syscall.SIGTERM:
		p.cancel()
	case syscall.SIGKILL:
		p.Crash()
	case syscall.SIGSTOP, syscall.SIGCONT:
		p.setPaused(signal == syscall.SIGSTOP)
	default:
		return fmt.Errorf("signal %v is not simulated", signal)
	}
	return nil
}

func (p *process) IsPaused() (bool, error) {
	p.machine.mutex.Lock()
	defer p.machine.mutex.Unlock()
	// Goroutines that could run at the instant of the pause have blocked only once the clock has moved on.
	return p.isPaused && time.Now().After(p.pauseTime), nil
}

func (p *process) Wait() *os.ProcessState {
	<-p.ended
	time.Sleep(exitLatency)
	return nil
}

func (p *process) Crash() { p.end(p.machine.swapKillEffect(dropUnsyncedWrites)) }

func (p *process) Suspend() {
	p.setPaused(true)
	p.WaitWhilePaused()
}

func (p *process) GetStartTime() time.Time { return p.startTime }

func (p *process) WaitWhilePaused() {
	p.machine.mutex.Lock()
	defer p.machine.mutex.Unlock()
	for p.isPaused {
		p.resumed.Wait()
	}
}

func (m *machine) swapKillEffect(next killEffect) killEffect {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.killEffect
	m.killEffect = next
	return previous
}
