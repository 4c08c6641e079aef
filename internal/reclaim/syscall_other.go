//go:build !linux

package reclaim

import "os"

func evictPages(uintptr, int64) {}

func getExclusiveSize(*os.File) int64 { return 0 }
