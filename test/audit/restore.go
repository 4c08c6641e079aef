package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/test/audit/history"
	"github.com/bilmora/genpin/test/audit/recorder"
)

// recordRestore restores the backup location of the cluster lostID, which was copied into dataDirectory during an outage,
// and records a scan of the new cluster. The lost cluster's history goes on after that outage, so it binds every write.
func recordRestore(ctx context.Context, local LocalOptions, dataDirectory, lostID string, lost *recorder.Recorder, writer *history.Writer) (err error) {
	config, err := cluster.NewLoopback(local.Shape, dataDirectory)
	if err != nil {
		return err
	}
	defer config.ReleasePorts()
	nodes, err := supervisor.New(config, supervisor.Options{Binary: local.Binary, Directory: filepath.Dir(dataDirectory)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nodes.Close()) }()
	output, err := exec.CommandContext(ctx, local.Binary, "restore", "--json", "--config", nodes.GetConfigPath(), "--from", lostID).Output()
	var result struct {
		Generation uint64 `json:"restored_generation,string"`
	}
	if exit, hasFailed := errors.AsType[*exec.ExitError](err); hasFailed {
		return fmt.Errorf("genpin restore: %w: %s", err, exit.Stderr)
	}
	if err != nil || json.Unmarshal(output, &result) != nil || result.Generation == 0 {
		return errors.Join(err, fmt.Errorf("the output of genpin restore has no restored_generation: %q", output))
	}
	writer.Write(history.Record{RestoredGeneration: result.Generation})
	if err := nodes.StartAll(); err != nil {
		return err
	}
	workload := lost.Options
	workload.TLS = nil
	workload.Token = ""
	workload.Gateways = listEndpoints(config.Gateways)
	workload.OutboxNodes = listEndpoints(config.ListOutboxNodes())
	clients, err := recorder.New(workload, writer)
	if err != nil {
		return err
	}
	defer clients.Close()
	return clients.ScanRestoredCluster(ctx, lost)
}
