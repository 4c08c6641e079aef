package schedule

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/wait"
)

// launcherScript runs the link beside it that has the name of the node, which is its fifth argument.
const launcherScript = "#!/bin/sh\nexec \"$(dirname \"$0\")/$5\" \"$@\"\n"

// Upgrade replaces the executable of one node after another, between the episodes of faults.
type Upgrade struct {
	// Launcher is the executable for the Supervisor.
	Launcher string
	// Done is closed once every node runs the new executable.
	Done      chan struct{}
	newBinary string
}

// NewUpgrade creates a launcher in directory, which at first runs previousBinary for every node of config.
func NewUpgrade(config *cluster.Config, directory, previousBinary, newBinary string) (*Upgrade, error) {
	u := &Upgrade{Launcher: filepath.Join(directory, "launcher"), Done: make(chan struct{}), newBinary: newBinary}
	err := errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(u.Launcher, []byte(launcherScript), 0o700))
	for _, node := range config.ListNodes() {
		err = errors.Join(err, u.installBinary(node, previousBinary))
	}
	return u, err
}

func (u *Upgrade) installBinary(node *cluster.Node, binary string) error {
	target, err := filepath.Abs(binary)
	if err != nil {
		return err
	}
	link := filepath.Join(filepath.Dir(u.Launcher), node.Name)
	return errors.Join(os.RemoveAll(link), os.Symlink(target, link))
}

// isDone is true for a nil Upgrade.
func (u *Upgrade) isDone() bool {
	if u == nil {
		return true
	}
	select {
	case <-u.Done:
		return true
	default:
		return false
	}
}

// runUpgrade upgrades the nodes in the documented order, which is that of the cluster file. Once load has ended, it
// no longer waits between them.
func (d *domain) runUpgrade(ctx, load context.Context) error {
	for _, node := range d.nodes {
		if node.Role != cluster.RoleStore || d.random.IntN(4) == 0 {
			_ = wait.Sleep(load, drawDuration(d.random, d.Interval))
		}
		if err := d.upgradeNode(ctx, node); err != nil {
			return fmt.Errorf("upgrade %s: %w", node.Name, err)
		}
	}
	close(d.Upgrade.Done)
	return nil
}

// upgradeNode stops half of the nodes by a power loss.
func (d *domain) upgradeNode(ctx context.Context, node *cluster.Node) error {
	defer d.beginEpisode(allEpisodes)()
	stop := d.Injector.Stop
	if d.random.IntN(2) == 0 {
		stop = d.Injector.Kill
	}
	d.recordFault("upgrade", node.Name)
	return errors.Join(stop(node.Name), d.Upgrade.installBinary(node, d.Upgrade.newBinary), d.waitForRecovery(ctx))
}
