package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/readlog"
	"github.com/bilmora/genpin/test/audit/history"
)

// replayRead records a run of `genpin replay` with one logged read. Its response has the logged generation.
const replayRead history.Method = "Replay"

const (
	replayedGenerationCount = 4
	maxReplayedReadCount    = 40
)

// replayLoggedReads restores the generations of random logged reads, and replays their reads.
func replayLoggedReads(ctx context.Context, o options, source *cluster.Config, writer *history.Writer) error {
	paths, _ := filepath.Glob(filepath.Join(source.ReadLogDirectory, "*", "*.jsonl")) // The pattern is valid.
	var records []readlog.Record
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for line := range bytes.Lines(content) {
			// A kill can tear the last line. The final scan, which has most reads, has only one kind.
			var record readlog.Record
			if json.Unmarshal(line, &record) == nil && !isMarkerRead(decodeMessage(record.Request, &genpinv1.GetContextRequest{})) {
				records = append(records, record)
			}
		}
	}
	if len(records) == 0 {
		return fmt.Errorf("read_log_directory %s has no record", source.ReadLogDirectory)
	}
	random := rand.New(rand.NewPCG(o.seed, 0))
	random.Shuffle(len(records), func(a, b int) { records[a], records[b] = records[b], records[a] })
	for index, drawn := range records[:replayedGenerationCount] {
		selected := slices.DeleteFunc(slices.Clone(records), func(record readlog.Record) bool { return record.Generation != drawn.Generation })
		directory := filepath.Join(o.directory, fmt.Sprint("replay-", index))
		if err := replayGeneration(ctx, o, source, directory, selected[:min(len(selected), maxReplayedReadCount)], writer); err != nil {
			return fmt.Errorf("replay generation %d: %w", drawn.Generation, err)
		}
	}
	return nil
}

// replayGeneration takes records of one generation.
func replayGeneration(ctx context.Context, o options, source *cluster.Config, directory string, records []readlog.Record,
	writer *history.Writer,
) (err error) {
	config, err := cluster.NewLoopback(newShape(o.setCount), filepath.Join(directory, "data"))
	if err != nil {
		return err
	}
	defer config.ReleasePorts()
	config.BackupURL = source.BackupURL
	nodes, err := supervisor.New(config, supervisor.Options{Binary: o.binary, Directory: directory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, nodes.Close(), os.RemoveAll(config.DataDirectory)) }()
	ctx, cancel := context.WithTimeout(ctx, 3*recoveryTimeout)
	defer cancel()
	generation := records[0].Generation
	restore := exec.CommandContext(ctx, o.binary, "restore", "--config", nodes.GetConfigPath(), "--from", source.ClusterID, "--at", fmt.Sprint(generation))
	if _, err := getOutput(restore); err != nil {
		return err
	}
	if err := errors.Join(nodes.StartAll(), nodes.WaitUntilServing(ctx)); err != nil {
		return err
	}
	for _, record := range records {
		line, _ := json.Marshal(record) // It was decoded from JSON.
		replay := exec.CommandContext(ctx, o.binary, "replay", "--config", nodes.GetConfigPath(), "--json", "--timeout", recoveryTimeout.String())
		replay.Stdin = bytes.NewReader(line)
		sent := writer.GetTime()
		response := &genpinv1.GetContextResponse{}
		var failure *history.Error
		if output, err := getOutput(replay); err != nil {
			failure = &history.Error{Reason: commandFailure, Message: err.Error()}
		} else if err := protojson.Unmarshal(output, response); err != nil {
			return err
		}
		response.Generation = generation
		writer.WriteCall(replayRead, fmt.Sprint("the restore of ", generation), sent, decodeMessage(record.Request, &genpinv1.GetContextRequest{}), response, failure)
	}
	return nil
}
