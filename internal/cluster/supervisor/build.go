package supervisor

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
)

const mainPackage = "github.com/bilmora/genpin/cmd/genpin"

// BuildBinary compiles genpin into outputDirectory and returns its path. The working directory must be inside
// the genpin module, as it is in tests. The binary has the race detector if the calling program has it.
func BuildBinary(ctx context.Context, outputDirectory string) (string, error) {
	path := filepath.Join(outputDirectory, "genpin")
	info, hasInfo := debug.ReadBuildInfo()
	hasRaceDetector := hasInfo && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	output, err := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", fmt.Sprint("-race=", hasRaceDetector), "-o", path, mainPackage).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build genpin: %w\n%s", err, output)
	}
	return path, readSourceDirectories(ctx)
}

// readSourceDirectories makes the binary's sources inputs of the calling test. Otherwise go test would reuse a
// cached result after a change to a server that the test does not import.
func readSourceDirectories(ctx context.Context) error {
	const template = "{{if and .Module .Module.Main}}{{.Dir}}{{end}}"
	output, err := exec.CommandContext(ctx, "go", "list", "-buildvcs=false", "-deps", "-f", template, mainPackage).Output()
	if err != nil {
		return fmt.Errorf("list the packages of genpin: %w", err)
	}
	for line := range strings.Lines(string(output)) {
		if _, err := os.ReadDir(strings.TrimSuffix(line, "\n")); err != nil {
			return err
		}
	}
	return nil
}
