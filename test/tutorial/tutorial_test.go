// Package tutorial_test runs the code blocks of docs/tutorial.md and docs/modelling.md as they stand.
package tutorial_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/cluster/clustertest"
	"github.com/bilmora/genpin/internal/cluster/supervisor"
	"github.com/bilmora/genpin/internal/postgrestest"
)

const scriptTimeout = 3 * time.Minute

var blockPattern = regexp.MustCompile("(?ms)(?:^Save this as `([^`]+)`:\n\n)?^```(\\w*)\n(.*?)^```$")

var downloadPattern = regexp.MustCompile(`(?i)^(HF_ENDPOINT|HF_HUB_(DISABLE_\w+|\w+_TIMEOUT)|SSL_CERT_\w+|\w+_PROXY)=`)

func TestMain(m *testing.M) { clustertest.Main(m) }

// extractScript returns a script of the shell blocks and the files of the page at pagePath, and the blocks of expected output.
func extractScript(t *testing.T, pagePath string) (script string, expectedOutputs []string) {
	content, err := os.ReadFile(pagePath)
	require.NoError(t, err)
	for _, block := range blockPattern.FindAllStringSubmatch(string(content), -1) {
		switch fileName, language, code := block[1], block[2], block[3]; {
		case fileName != "":
			script += fmt.Sprintf("cat > %s <<'END_OF_FILE'\n%sEND_OF_FILE\n", fileName, code)
		case language == "sh":
			script += code
		case language == "text":
			expectedOutputs = append(expectedOutputs, code)
		default:
			t.Fatalf("this block is neither a command, a file nor output:\n%s", block[0])
		}
	}
	require.NotEmpty(t, expectedOutputs)
	return script, expectedOutputs
}

// findGatewayPort returns a port for "genpin up", below the ranges of generated clusters and of outgoing connections.
func findGatewayPort() int {
	for {
		port := 8_000 + rand.IntN(2_000)
		if !slices.ContainsFunc([]int{0, 1, 80, 81}, func(offset int) bool { return !cluster.IsAddressFree(cluster.FormatLoopbackAddress(port + offset)) }) {
			return port
		}
	}
}

// listDownloadVariables returns the environment variables that say how to reach Hugging Face. Those of its cache are
// not among them, because the script may run as another user.
func listDownloadVariables() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool { return !downloadPattern.MatchString(variable) })
}

func TestModellingPage(t *testing.T) {
	script, expectedOutputs := extractScript(t, "../../docs/modelling.md")
	directory := t.TempDir()
	binary, err := supervisor.BuildBinary(t.Context(), directory)
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	const prologue = `set -eu
trap 'status=$?; set +e; kill $(jobs -p); wait; cat cluster.log; exit $status' EXIT
export GENPIN_GATEWAY=127.0.0.1:$GENPIN_PORT
genpin up --port "$GENPIN_PORT" > cluster.log 2>&1 &
until genpin schema > /dev/null 2>&1; do sleep 0.2; done
`
	command := exec.CommandContext(ctx, "bash", "-c", prologue+script)
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	command.Dir = directory
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Env = []string{
		fmt.Sprint("GENPIN_PORT=", findGatewayPort()),
		"PATH=" + filepath.Dir(binary) + string(os.PathListSeparator) + os.Getenv("PATH"),
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	for _, expected := range expectedOutputs {
		assert.Contains(t, string(output), expected)
	}
}

func TestTutorial(t *testing.T) {
	postgresDirectory := postgrestest.FindBinaryDirectory(t)
	importErr := exec.Command("python", "-c", "import genpin, onnxruntime, tokenizers, huggingface_hub").Run()
	clustertest.RequireDependency(t, importErr,
		"python on PATH, after pip install ./python and the packages that docs/tutorial.md names")
	probe := postgrestest.Start(t) // the script starts a server of its own
	probe.CreateVectorExtension()
	probe.Stop()
	script, expectedOutputs := extractScript(t, "../../docs/tutorial.md")

	directory, credential := postgrestest.CreateDirectory(t)
	binary, err := supervisor.BuildBinary(t.Context(), directory)
	require.NoError(t, err)
	output, err := os.Create(filepath.Join(directory, "output.log"))
	require.NoError(t, err)
	defer output.Close()

	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	// The trap ends what a failed script has started.
	const prologue = `set -eu
trap 'status=$?; set +e; kill $(jobs -p); wait; pg_ctl stop --pgdata postgres --mode immediate; exit $status' EXIT
`
	command := exec.CommandContext(ctx, "bash", "-c", prologue+script)
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	command.Dir, command.Stdout, command.Stderr = directory, output, output
	command.SysProcAttr = &syscall.SysProcAttr{Credential: credential, Setpgid: true}
	command.Env = []string{
		"HOME=" + directory, "PYTHONPATH=" + os.Getenv("PYTHONPATH"), fmt.Sprint("GENPIN_PORT=", findGatewayPort()),
		"PATH=" + strings.Join([]string{filepath.Dir(binary), postgresDirectory, os.Getenv("PATH")}, string(os.PathListSeparator)),
	}
	command.Env = append(command.Env, listDownloadVariables()...)
	assert.NoError(t, command.Run())

	logPaths, err := filepath.Glob(filepath.Join(directory, "*.log"))
	require.NoError(t, err)
	for _, path := range logPaths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		t.Logf("%s:\n%s", filepath.Base(path), content)
		for index := 0; path == output.Name() && index < len(expectedOutputs); index++ {
			assert.Contains(t, string(content), expectedOutputs[index])
		}
	}
}
