package supervisor

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
)

// BuildBinary compiles genpin into outputDirectory and returns its path. The working directory must be inside
// the genpin module, as it is in tests. The binary has the race detector if the calling program has it.
func BuildBinary(ctx context.Context, outputDirectory string) (string, error) {
	path := filepath.Join(outputDirectory, "genpin")
	info, hasInfo := debug.ReadBuildInfo()
	hasRaceDetector := hasInfo && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	output, err := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", fmt.Sprint("-race=", hasRaceDetector),
		"-o", path, "github.com/bilmora/genpin/cmd/genpin").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build genpin: %w\n%s", err, output)
	}
	return path, nil
}
