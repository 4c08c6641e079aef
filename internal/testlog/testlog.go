// Package testlog orders the output of a failing test: its seed and failures, then its warnings, then its whole log.
// A report that shows only the start of the output thus has the cause.
package testlog

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"testing"
)

const (
	// SeedVariable names the environment variable that repeats a run.
	SeedVariable    = "GENPIN_TEST_SEED"
	maxWarningCount = 30
)

// buffers maps each running testing.TB to its *buffer.
var buffers sync.Map

type buffer struct {
	mutex   sync.Mutex
	content []byte
}

func (b *buffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.content = append(b.content, data...)
	return len(data), nil
}

func (b *buffer) print(output io.Writer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	warningCount := 0
	for line := range bytes.Lines(b.content) {
		if warningCount < maxWarningCount && (bytes.Contains(line, []byte(" level=WARN ")) || bytes.Contains(line, []byte(" level=ERROR "))) {
			fmt.Fprintf(output, "%s", line)
			warningCount++
		}
	}
	fmt.Fprintf(output, "the whole log:\n%s", b.content)
}

// GetWriter returns the log of t, which is printed when t has ended with a failure. With go test -v it is printed at once.
func GetWriter(t testing.TB) io.Writer {
	if testing.Verbose() {
		return t.Output()
	}
	return getBuffer(t)
}

func getBuffer(t testing.TB) *buffer {
	stored, exists := buffers.LoadOrStore(t, &buffer{})
	log := stored.(*buffer)
	if !exists {
		t.Cleanup(func() {
			buffers.Delete(t)
			if t.Failed() {
				log.print(t.Output())
			}
		})
	}
	return log
}

// NewLogger returns a logger that writes to GetWriter.
func NewLogger(t testing.TB) *slog.Logger {
	return slog.New(slog.NewTextHandler(GetWriter(t), nil))
}

// DrawSeed logs and returns a random positive seed, or that of GENPIN_TEST_SEED if it is set.
func DrawSeed(t testing.TB) uint64 {
	t.Helper()
	seed := 1 + rand.Uint64N(1<<32)
	if text := os.Getenv(SeedVariable); text != "" {
		var err error
		if seed, err = strconv.ParseUint(text, 10, 64); err != nil || seed == 0 {
			t.Fatalf("%s is %q: expected a positive integer", SeedVariable, text)
		}
	}
	t.Logf("%s=%d", SeedVariable, seed)
	return seed
}
