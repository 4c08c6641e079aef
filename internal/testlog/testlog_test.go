package testlog

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// recordedTest is a test whose output and end its creator controls.
type recordedTest struct {
	testing.TB
	output   strings.Builder
	isFailed bool
	cleanups []func()
}

func (r *recordedTest) Output() io.Writer      { return &r.output }
func (r *recordedTest) Failed() bool           { return r.isFailed }
func (r *recordedTest) Cleanup(cleanup func()) { r.cleanups = append(r.cleanups, cleanup) }

func TestLogFollowsFailuresAndWarnings(t *testing.T) {
	const info, warning = "time=1 level=INFO msg=a\n", "time=2 level=WARN msg=b\n"
	for isFailed, expected := range map[bool]string{false: "cause\n", true: "cause\n" + warning + "the whole log:\n" + info + warning} {
		recorded := &recordedTest{TB: t, isFailed: isFailed}
		fmt.Fprint(getBuffer(recorded), info)
		fmt.Fprint(getBuffer(recorded), warning)
		fmt.Fprintln(recorded.Output(), "cause")
		for _, cleanup := range recorded.cleanups {
			cleanup()
		}
		require.Equal(t, expected, recorded.output.String())
	}
}

func TestSeedFollowsTheEnvironment(t *testing.T) {
	t.Setenv(SeedVariable, "7")
	require.EqualValues(t, 7, DrawSeed(t))
}
