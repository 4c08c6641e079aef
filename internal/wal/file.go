package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/bilmora/genpin/internal/reclaim"
)

const temporarySuffix = ".tmp"

// WriteFile replaces the file at path with data and a checksum. After a crash the file has either
// its previous or its new contents; after a nil return it has the new ones.
func WriteFile(fs vfs.FS, path string, data []byte) error {
	// vfs.File.Write may modify its argument, so it gets a copy.
	contents := binary.LittleEndian.AppendUint32(slices.Clip(data), computeFileChecksum(data))
	return replaceFile(fs, path, path+temporarySuffix, bytes.NewReader(contents))
}

// replaceFile atomically and durably replaces the file at path. A file whose fsync failed never gets that name.
func replaceFile(fs vfs.FS, path, temporaryPath string, contents io.Reader) error {
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// The wrapper hides ReadFrom: copy_file_range may share the source's blocks instead of writing new ones.
	_, err = io.Copy(struct{ io.Writer }{file}, contents)
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// ReadFile returns the data that WriteFile stored at path. The error matches os.ErrNotExist if
// there is no such file, and is a *CorruptionError if the checksum does not match.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	contents, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	data, valid := stripChecksum(contents)
	if !valid {
		return nil, &CorruptionError{Path: path, Reason: "file checksum mismatch"}
	}
	return data, nil
}

// RemoveFile durably removes the file at path. Its blocks are freed gradually.
func RemoveFile(fs vfs.FS, path string) error {
	return reclaim.RemoveFile(path, func() error {
		if err := fs.Remove(path); err != nil {
			return err
		}
		return SyncDirectory(fs, fs.PathDir(path))
	})
}

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(fs vfs.FS, directory string) error {
	file, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// CreateDirectory durably creates directory and its missing parents.
func CreateDirectory(fs vfs.FS, directory string) error {
	parent := fs.PathDir(directory)
	if parent == directory {
		return nil
	}
	if _, err := fs.Stat(parent); err != nil {
		if err := CreateDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fs, parent)
}
