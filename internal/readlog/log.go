package readlog

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

const (
	// A read is not logged if the queue has either of these already, so that a slow disk delays no read.
	maxQueuedCount = 1 << 16
	maxQueuedBytes = 256 << 20
	// flushInterval bounds what a crash loses.
	flushInterval = time.Second
	bufferBytes   = 1 << 20
	// A file takes records for a part of the erasure deadline, and is removed after most of the rest.
	filesPerDeadline         = 16
	retainedFilesPerDeadline = 12
	fileSuffix               = ".jsonl"
	fileTimeLayout           = "20060102T150405.000Z"
)

// Options describes the log of one gateway.
type Options struct {
	// Directory belongs to this gateway alone.
	Directory       string
	ErasureDeadline time.Duration
	Logger          *slog.Logger
	Metrics         prometheus.Registerer
}

// Log writes records in the background.
type Log struct {
	Options
	queue        chan queuedRead
	queuedBytes  atomic.Int64
	droppedReads prometheus.Counter

	// The other fields belong to Run. file is nil until a record needs one.
	file       *os.File
	output     *bufio.Writer
	failureLog rate.Sometimes
	// bufferedCount is the number of records since the last flush.
	bufferedCount int
}

type queuedRead struct {
	record Record
	answer []byte
}

func (r queuedRead) getSize() int64 { return int64(len(r.record.Request) + len(r.answer)) }

// Open returns a log whose Run must be called.
func Open(options Options) (*Log, error) {
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, fmt.Errorf("create read_log_directory: %w", err)
	}
	l := &Log{Options: options, queue: make(chan queuedRead, maxQueuedCount), failureLog: rate.Sometimes{Interval: time.Minute}}
	l.droppedReads = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "genpin_gateway_unlogged_reads_total", Help: "Answers that the log of reads lacks, because it was too slow or failed.",
	})
	options.Metrics.MustRegister(l.droppedReads)
	return l, nil
}

// AddRead queues copies of an encoded request and its encoded answer. It does not block, and is safe for concurrent use.
func (l *Log) AddRead(caller string, request, answer []byte) {
	if l.queuedBytes.Load() >= maxQueuedBytes {
		l.droppedReads.Inc()
		return
	}
	read := queuedRead{Record{Time: time.Now().UTC(), Caller: caller, Request: bytes.Clone(request)}, bytes.Clone(answer)}
	select {
	case l.queue <- read:
		l.queuedBytes.Add(read.getSize())
	default:
		l.droppedReads.Inc()
	}
}

// Run writes the queued reads and removes old files, until ctx ends and the queue is empty.
func (l *Log) Run(ctx context.Context) {
	flushTicker := time.NewTicker(flushInterval)
	defer flushTicker.Stop()
	fileTicker := time.NewTicker(l.ErasureDeadline / filesPerDeadline)
	defer fileTicker.Stop()
	defer l.closeFile()
	l.reportFailure(l.removeOldFiles())
	for ctx.Err() == nil || len(l.queue) > 0 {
		select {
		case read := <-l.queue:
			l.queuedBytes.Add(-read.getSize())
			l.bufferedCount++
			l.handleWriteResult(l.writeRead(read))
		case <-flushTicker.C:
			l.flushFile()
		case <-fileTicker.C:
			l.closeFile()
			l.reportFailure(l.removeOldFiles())
		case <-ctx.Done():
		}
	}
}

func (l *Log) reportFailure(err error) {
	if err != nil {
		l.failureLog.Do(func() { l.Logger.Error("the log of reads is failing", "error", err) })
	}
}

// handleWriteResult abandons the file after an error, because its last line may be incomplete.
func (l *Log) handleWriteResult(err error) {
	if err == nil {
		return
	}
	l.droppedReads.Add(float64(l.bufferedCount))
	l.bufferedCount = 0
	if l.file != nil {
		err = errors.Join(err, l.file.Close())
		l.file = nil
	}
	l.reportFailure(err)
}

func (l *Log) writeRead(read queuedRead) (err error) {
	// A record that cannot be completed still has its caller and its request, and says nothing about the file.
	l.reportFailure(completeRecord(&read.record, read.answer))
	if l.file == nil {
		path := filepath.Join(l.Directory, time.Now().UTC().Format(fileTimeLayout)+fileSuffix)
		if l.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
		l.output = bufio.NewWriterSize(l.file, bufferBytes)
	}
	encoder := json.NewEncoder(l.output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(read.record)
}

func (l *Log) flushFile() {
	if l.file != nil {
		l.handleWriteResult(l.output.Flush())
		l.bufferedCount = 0
	}
}

func (l *Log) closeFile() {
	if l.flushFile(); l.file != nil {
		l.reportFailure(l.file.Close())
		l.file = nil
	}
}

// removeOldFiles goes by the time in a file's name, which precedes all its records.
func (l *Log) removeOldFiles() error {
	entries, err := os.ReadDir(l.Directory)
	for _, entry := range entries {
		startTime, parseErr := time.Parse(fileTimeLayout, strings.TrimSuffix(entry.Name(), fileSuffix))
		if parseErr == nil && time.Since(startTime) > l.ErasureDeadline/filesPerDeadline*retainedFilesPerDeadline {
			err = errors.Join(err, os.Remove(filepath.Join(l.Directory, entry.Name())))
		}
	}
	return err
}
