package faults

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/store/local"
)

// scanBlockBytes is the unit in which a file's trailing zeros are skipped.
const scanBlockBytes = 64 << 10

// fileWords are the actions and failpoints that need the data files of a node.
var fileWords = []string{
	"corrupt-disk", "corrupt-shard", "restore-shard",
	local.FailpointCheckpointUnsynced, local.FailpointCheckpointRenamed,
}

func (s *scenario) needsDataFiles() bool {
	return slices.ContainsFunc(s.instructions, func(i instruction) bool {
		return slices.ContainsFunc(strings.Fields(i.line), func(word string) bool { return slices.Contains(fileWords, word) })
	})
}

// listEligibleNodes returns the nodes that the terms of a scenario can match. A replica in PostgreSQL has no data files.
func (s *scenario) listEligibleNodes(config *cluster.Config) []*cluster.Node {
	if !s.needsDataFiles() {
		return config.ListNodes()
	}
	return slices.DeleteFunc(config.ListNodes(), func(spec *cluster.Node) bool { return isInPostgres(config, spec) })
}

// findIneligibleTerm returns a term of the scenario that matches only nodes that are not eligible, or "".
func (s *scenario) findIneligibleTerm(config *cluster.Config) string {
	for _, next := range s.instructions {
		for _, term := range next.listTerms() {
			if len(matchNodes(config.ListNodes(), term)) > 0 && len(matchNodes(s.listEligibleNodes(config), term)) == 0 {
				return term
			}
		}
	}
	return ""
}

func (r *runner) getCopyDirectory(spec *cluster.Node) string {
	return r.Config.GetNodeDirectory(spec) + ".copy"
}

// copyDisks saves each data directory as a power loss would leave it. A running node is paused meanwhile.
func (e *execution) copyDisks(ctx context.Context, a arguments) error {
	if err := e.executeForEachTable(ctx, a.nodes[0], copyTableSQL); err != nil {
		return err
	}
	return forEachNode(a.nodes[0], func(spec *cluster.Node) (err error) {
		if e.getProcessState(spec) == processRunning {
			err = e.pauseNode(ctx, spec)
			defer func() { err = errors.Join(err, e.resumeNode(spec)) }()
		}
		if err = cmp.Or(err, os.RemoveAll(e.getCopyDirectory(spec))); err != nil {
			return err
		}
		return os.CopyFS(e.getCopyDirectory(spec), os.DirFS(e.Config.GetNodeDirectory(spec)))
	})
}

// checkDisksWritable returns why the data directories of nodes cannot be changed, or nil.
func (e *execution) checkDisksWritable(nodes []*cluster.Node) error {
	for _, spec := range nodes {
		if !e.hasExited(spec) {
			return fmt.Errorf("node %s is running: expected it to be killed or stopped first", spec.Name)
		}
	}
	return nil
}

func (e *execution) removeDirectories(nodes []*cluster.Node) error {
	if err := e.checkDisksWritable(nodes); err != nil {
		return err
	}
	return forEachNode(nodes, func(spec *cluster.Node) error { return os.RemoveAll(e.Config.GetNodeDirectory(spec)) })
}

func (e *execution) eraseDisks(ctx context.Context, a arguments) error {
	if err := e.removeDirectories(a.nodes[0]); err != nil {
		return err
	}
	return e.executeForEachTable(ctx, a.nodes[0], eraseSchemaSQL)
}

func (e *execution) restoreDisks(ctx context.Context, a arguments) error {
	if err := e.removeDirectories(a.nodes[0]); err != nil {
		return err
	}
	if err := e.executeForEachTable(ctx, a.nodes[0], restoreTableSQL); err != nil {
		return err
	}
	return forEachNode(a.nodes[0], func(spec *cluster.Node) error {
		return os.Rename(e.getCopyDirectory(spec), e.Config.GetNodeDirectory(spec))
	})
}

// corruptDisks flips one random bit in each of a random share of every node's files, and in at least one.
func (e *execution) corruptDisks(_ context.Context, a arguments) error {
	if err := e.checkDisksWritable(a.nodes[0]); err != nil {
		return err
	}
	for _, spec := range a.nodes[0] {
		if err := e.corruptFiles(e.Config.GetNodeDirectory(spec), a.number); err != nil {
			return err
		}
	}
	return nil
}

func (e *execution) corruptFiles(directory string, share float64) error {
	paths, err := listNonemptyFiles(directory)
	if err != nil {
		return err
	}
	e.random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	fileCount := max(1, int(math.Round(share*float64(len(paths)))))
	for _, path := range paths[:min(len(paths), fileCount)] {
		offset, err := flipBit(path, e.random.Uint64())
		if err != nil {
			return err
		}
		e.logger.Info("flipped a bit", "path", path, "offset", offset)
	}
	return nil
}

func listNonemptyFiles(directory string) (paths []string, err error) {
	err = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

// flipBit flips the bit that position selects among those before the file's preallocated, trailing zeros.
func flipBit(path string, position uint64) (offset int64, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	end, block := info.Size(), make([]byte, scanBlockBytes)
	for usedCount := 0; usedCount == 0 && end > 0; {
		start := max(end-scanBlockBytes, 0)
		if _, err := file.ReadAt(block[:end-start], start); err != nil {
			return 0, err
		}
		usedCount = len(bytes.TrimRight(block[:end-start], "\x00"))
		end = start + int64(usedCount)
	}
	offset = int64(position / 8 % uint64(max(end, 1)))
	if _, err := file.ReadAt(block[:1], offset); err != nil {
		return 0, err
	}
	block[0] ^= 1 << (position % 8)
	_, err = file.WriteAt(block[:1], offset)
	return offset, err
}
