package supervisor

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// BuildBinary compiles genpin into outputDirectory and returns its path. The working directory must be inside
// the genpin module, as it is in tests.
func BuildBinary(ctx context.Context, outputDirectory string) (string, error) {
	path := filepath.Join(outputDirectory, "genpin")
	output, err := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", path, "github.com/bilmora/genpin/cmd/genpin").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build genpin: %w\n%s", err, output)
	}
	return path, nil
}
