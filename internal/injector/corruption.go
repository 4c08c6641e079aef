package injector

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// scanBlockBytes is the unit in which a file's trailing zeros are skipped.
const scanBlockBytes = 64 << 10

// Damage changes one file, and describes the change.
type Damage func(fileSystem vfs.FS, path string, random *rand.Rand) (description string, err error)

// DamageFiles applies damage to a random share of the nonempty files in subdirectory of a node's data directory,
// and to at least one if there is any.
func (i *Injector) DamageFiles(name, subdirectory string, share float64, damage Damage, random *rand.Rand,
) (descriptions []string, err error) {
	data, err := i.getOfflineDirectory(name)
	if err != nil {
		return nil, err
	}
	root := data.join(subdirectory)
	paths, _, err := listFiles(root)
	if err != nil {
		return nil, err
	}
	paths = slices.DeleteFunc(paths, func(path string) bool {
		info, err := root.fs.Stat(root.join(path).path)
		return err == nil && info.Size() == 0
	})
	random.Shuffle(len(paths), func(a, b int) { paths[a], paths[b] = paths[b], paths[a] })
	fileCount := max(1, int(math.Round(share*float64(len(paths)))))
	for _, path := range paths[:min(len(paths), fileCount)] {
		description, err := damage(root.fs, root.join(path).path, random)
		if err != nil {
			return nil, err
		}
		descriptions = append(descriptions, description)
	}
	return descriptions, nil
}

// FlipBit is a Damage.
func FlipBit(fileSystem vfs.FS, path string, random *rand.Rand) (description string, err error) {
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	offset, err := drawUsedOffset(file, random)
	if err != nil {
		return "", err
	}
	content := make([]byte, 1)
	if _, err := file.ReadAt(content, offset); err != nil {
		return "", err
	}
	content[0] ^= 1 << random.IntN(8)
	_, err = file.WriteAt(content, offset)
	return fmt.Sprintf("flipped a bit of %s at offset %d", path, offset), err
}

// TruncateFile is a Damage.
func TruncateFile(fileSystem vfs.FS, path string, random *rand.Rand) (description string, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := drawUsedOffset(file, random)
	if err != nil {
		return "", err
	}
	// Create unlinks the old file, which stays readable through its handle.
	err = writeFile(fileSystem, path, io.NewSectionReader(file, 0, size))
	return fmt.Sprintf("truncated %s to %d bytes", path, size), err
}

// RemoveFile is a Damage.
func RemoveFile(fileSystem vfs.FS, path string, _ *rand.Rand) (description string, err error) {
	return "removed " + path, fileSystem.Remove(path)
}

// drawUsedOffset returns an offset before the file's trailing zeros, which are preallocated and hold no data.
func drawUsedOffset(file vfs.File, random *rand.Rand) (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	end := info.Size()
	block := make([]byte, scanBlockBytes)
	for usedCount := 0; usedCount == 0 && end > 0; {
		start := max(end-scanBlockBytes, 0)
		if _, err := file.ReadAt(block[:end-start], start); err != nil {
			return 0, err
		}
		usedCount = len(bytes.TrimRight(block[:end-start], "\x00"))
		end = start + int64(usedCount)
	}
	return random.Int64N(max(end, 1)), nil
}
