// Package history defines the audit's record of what clients sent and received, and its file format: a gzip
// stream of gob records. Requests and responses are kept as the protobuf messages of the public API.
//
// All times are durations since the start of the recording, on one monotonic clock. A call's Sent is taken before
// its request leaves, and its Received after its result has arrived.
package history

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

// MarkerPrefix starts the id of a marker: a node, entity or document that exactly one transaction or backfill chunk
// writes. Its written_generation reveals whether and when that write was applied. A complete history reads every
// marker after all other reads.
const MarkerPrefix = "marker-"

// PythonClient is the Node of a call through the Python client, whose responses have no written generations.
const PythonClient = "the Python client"

// Method names an API method, whichever transport carried it.
type Method string

// The recorded methods. Each message of WatchGenerations is one call, and those of one stream have the same Sent.
const (
	Append             Method = "Append"
	OpenStream         Method = "OpenStream"
	GetStream          Method = "GetStream"
	BeginBackfill      Method = "BeginBackfill"
	StageBackfillChunk Method = "StageBackfillChunk"
	EndBackfill        Method = "EndBackfill"
	ExtendSchema       Method = "ExtendSchema"
	OpenCluster        Method = "OpenCluster"
	GetContext         Method = "GetContext"
	WatchGenerations   Method = "WatchGenerations"
	DeleteStream       Method = "DeleteStream"
	CreateSourceMarker Method = "CreateSourceMarker"
	// SourceCommit is no call of the API. Its request is a Transaction that a followed source has committed.
	SourceCommit Method = "SourceCommit"
	// Probe is a GetContext while at most one node is impaired, so it must succeed.
	Probe Method = "Probe"
)

// Header holds the settings that the answers depend on.
type Header struct {
	Seed     uint64
	Metric   genpinv1.Metric
	LeaseTTL time.Duration
	// IsInitialLoad is set if the cluster starts closed.
	IsInitialLoad bool
}

// Error is a failed call. Reason is empty if the transport failed.
type Error struct {
	Code     codes.Code
	Reason   string
	Message  string
	Metadata map[string]string
	// IsOutcomeUnknown is set if a client library says that an earlier attempt of the call may have taken effect.
	IsOutcomeUnknown bool
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s %s: %s", e.Code, e.Reason, e.Message)
}

// IsRefusal reports whether the API documents that the call changed nothing.
func (e *Error) IsRefusal() bool {
	return !e.IsOutcomeUnknown && e.Reason != "" && e.Code != codes.Unavailable && e.Code != codes.DeadlineExceeded && e.Code != codes.Canceled
}

// Call is one attempt of one request.
type Call struct {
	Method            Method
	Node              string
	Sent, Received    time.Duration
	Request, Response []byte
	Error             *Error
}

// NewCall encodes a call. It ignores response if failure is set.
func NewCall(method Method, node string, sent, received time.Duration, request, response proto.Message, failure *Error) (*Call, error) {
	call := &Call{Method: method, Node: node, Sent: sent, Received: received, Error: failure}
	var err error
	if call.Request, err = proto.Marshal(request); err == nil && failure == nil {
		call.Response, err = proto.Marshal(response)
	}
	return call, err
}

// Fault is one injected fault.
type Fault struct {
	Time   time.Duration
	Kind   string
	Target string
}

// The kinds of the Faults that begin and end a time in which every node of an outbox set has a wrong disk. The outbox
// may then answer HISTORY_MISMATCH.
const (
	WrongOutboxDisks = "wrong disks on an outbox set"
	RightOutboxDisks = "return of an outbox set's disks"
)

// History is the content of a history file.
type History struct {
	Header Header
	// Calls are in the order in which they were recorded, so a token's origin precedes its use.
	Calls  []*Call
	Faults []*Fault
	// Failures are crashes, and operations that did not succeed after the faults had ended.
	Failures []string
	// IsComplete is set if the final scan of all keys succeeded.
	IsComplete bool
	// RestoredGeneration is the generation to which a second cluster was restored, or 0. RestoredCalls are its calls.
	RestoredGeneration uint64
	RestoredCalls      []*Call
}

// Record is one element of a history file. Exactly one field is set.
type Record struct {
	Header  *Header
	Call    *Call
	Fault   *Fault
	Failure string
	// RestoredGeneration says that the later calls are those of the restored cluster.
	RestoredGeneration uint64
	IsComplete         bool
}

// Writer appends records to a history file. It is safe for concurrent use.
type Writer struct {
	start time.Time

	mutex      sync.Mutex
	file       *os.File
	compressor *gzip.Writer
	encoder    *gob.Encoder
	err        error
}

// Create starts a history file and its clock.
func Create(path string, header Header) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	compressor, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	writer := &Writer{start: time.Now(), file: file, compressor: compressor, encoder: gob.NewEncoder(compressor)}
	writer.Write(Record{Header: &header})
	return writer, nil
}

// GetTime returns the current time of the recording.
func (w *Writer) GetTime() time.Duration {
	return time.Since(w.start)
}

// Write appends a record. Close returns the first error.
func (w *Writer) Write(record Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = w.encoder.Encode(record)
	}
}

// WriteCall appends a call whose result has just arrived.
func (w *Writer) WriteCall(method Method, node string, sent time.Duration, request, response proto.Message, failure *Error) {
	call, err := NewCall(method, node, sent, w.GetTime(), request, response, failure)
	if err != nil {
		w.Write(Record{Failure: fmt.Sprintf("encode a call of %s: %v", method, err)})
		return
	}
	w.Write(Record{Call: call})
}

// Close completes the file.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Join(w.err, w.compressor.Close(), w.file.Close())
}

// Load reads a history file.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("read history %s: %w", path, err)
	}
	decoder, result := gob.NewDecoder(decompressor), &History{}
	for {
		var record Record
		switch err := decoder.Decode(&record); {
		case errors.Is(err, io.EOF):
			return result, nil
		case err != nil:
			return nil, fmt.Errorf("read history %s: %w", path, err)
		case record.Header != nil:
			result.Header = *record.Header
		case record.RestoredGeneration != 0:
			result.RestoredGeneration = record.RestoredGeneration
		case record.Call != nil && result.RestoredGeneration != 0:
			result.RestoredCalls = append(result.RestoredCalls, record.Call)
		case record.Call != nil:
			result.Calls = append(result.Calls, record.Call)
		case record.Fault != nil:
			result.Faults = append(result.Faults, record.Fault)
		case record.Failure != "":
			result.Failures = append(result.Failures, record.Failure)
		case record.IsComplete:
			result.IsComplete = true
		}
	}
}
