package local

import "github.com/cockroachdb/pebble/v2/vfs"

// MeasureFiles returns the total size of the files in the data directory. It skips one that is removed meanwhile.
func (d *Disk) MeasureFiles() int64 { return measureFiles(d.options.FS, d.options.Directory) }

func measureFiles(fs vfs.FS, path string) (byteCount int64) {
	info, err := fs.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return info.Size()
	}
	names, _ := fs.List(path)
	for _, name := range names {
		byteCount += measureFiles(fs, fs.PathJoin(path, name))
	}
	return byteCount
}
