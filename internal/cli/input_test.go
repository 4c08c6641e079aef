package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/schollz/progressbar/v3"
	"github.com/stretchr/testify/require"
)

func TestFileMayGrowPastItsProgressBar(t *testing.T) {
	bar := progressbar.NewOptions64(2, progressbar.OptionSetWriter(io.Discard))
	content, err := io.ReadAll(io.TeeReader(strings.NewReader("grown"), progressWriter{bar}))
	require.NoError(t, err)
	require.Equal(t, "grown", string(content))
}
