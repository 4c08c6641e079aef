package wal

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bilmora/genpin/internal/blockio"
)

func openDirectFile(t *testing.T, contents []byte) (file *directFile, path string) {
	path = filepath.Join(t.TempDir(), "segment")
	require.NoError(t, os.WriteFile(path, contents, 0o600))
	opened, err := NewDirectFS(vfs.Default).OpenReadWrite(path, segmentCategory)
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened.(*directFile), path
}

// requireContents reads through the page cache, as the readers of a log do.
func requireContents(t *testing.T, path string, expected []byte) {
	t.Helper()
	actual := readRawFile(t, vfs.Default, path)
	require.Len(t, actual, blockio.AlignUp(len(expected)))
	require.True(t, bytes.Equal(expected, actual[:len(expected)]), "the contents differ")
	require.Empty(t, bytes.Trim(actual[len(expected):], "\x00"))
}

func createRandomBytes(random *rand.Rand, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(random.Uint32())}).Read(data)
	return data
}

func TestDirectFileMatchesAModel(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected := createRandomBytes(random, 1+random.IntN(3*blockBytes))
		file, path := openDirectFile(t, expected)
		end := len(expected)
		for step := range 120 {
			data := createRandomBytes(random, 1+random.IntN(1<<random.IntN(16)))
			offset := end
			switch choice := random.IntN(10); {
			case step == 60:
				data = createRandomBytes(random, windowBytes+random.IntN(blockBytes))
			case choice == 0:
				offset = random.IntN(len(expected) + 2*blockBytes)
			case choice == 1:
				offset = max(end-recordHeaderBytes, 0)
			case choice <= 3:
				clear(data[random.IntN(len(data)):])
			}
			count, err := file.WriteAt(data, int64(offset))
			require.NoError(t, err)
			require.Equal(t, len(data), count)
			end = offset + len(data)
			expected = append(expected, make([]byte, max(end-len(expected), 0))...)
			copy(expected[offset:], data)
			if random.IntN(3) == 0 {
				require.NoError(t, file.SyncData())
				requireContents(t, path, expected)
			}
		}
		require.NoError(t, file.Close())
		requireContents(t, path, expected)
	}
}

func TestDirectFileReportsAFailedFlushAtEverySync(t *testing.T) {
	file, path := openDirectFile(t, []byte("synced"))
	readOnly, err := os.Open(path)
	require.NoError(t, err)
	defer readOnly.Close()
	replaceDescriptor := func(descriptor uintptr) {
		file.mutex.Lock()
		defer file.mutex.Unlock()
		file.descriptor = descriptor
	}

	replaceDescriptor(readOnly.Fd())
	_, err = file.WriteAt([]byte(" and then lost"), 6)
	require.NoError(t, err)
	require.ErrorIs(t, file.SyncData(), unix.EBADF)
	replaceDescriptor(file.Fd())
	require.ErrorIs(t, file.SyncData(), unix.EBADF)

	// A log on a full disk writes a marker after its synced records, and is closed.
	_, err = file.WriteAt([]byte("!"), 6)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	requireContents(t, path, []byte("synced!"))
}

// Without the marker, damage to the last record would look like a torn tail after a kill.
func TestSyncMarkerOfAnIdleLogReachesTheDisk(t *testing.T) {
	log, err := Open(NewDirectFS(vfs.Default), t.TempDir(), Options{}, nil)
	require.NoError(t, err)
	defer log.Close()
	for range 2 {
		_, err = log.Append([]byte("record"))
		require.NoError(t, err)
		require.NoError(t, log.Sync())
		end := log.GetEndPosition()
		require.Eventually(t, func() bool {
			contents, _ := os.ReadFile(log.getSegmentPath(end.getSegment()))
			header, isValid := decodeRecordHeader(contents[end.getOffset():], end)
			return isValid && header.length == markerLength
		}, time.Minute, 10*time.Millisecond)
	}
}

func TestDirectLogIsReadWhileWrittenAndReplayed(t *testing.T) {
	fileSystem := NewDirectFS(vfs.Default)
	directory := t.TempDir()
	random := rand.New(rand.NewPCG(1, 0))
	var expected [][]byte
	for range 3 {
		var replayed [][]byte
		log, err := Open(fileSystem, directory, Options{SegmentBytes: 1 << 20}, func(_ Position, record []byte) error {
			replayed = append(replayed, record)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, expected, replayed)

		// The scans keep the blocks that are being rewritten in the page cache.
		stopped := make(chan struct{})
		scanErr := make(chan error, 1)
		start := log.GetEndPosition()
		go func() {
			for {
				err := log.Scan(start, math.MaxUint64, skipRecord)
				select {
				case <-stopped:
				default:
					if err == nil {
						continue
					}
				}
				scanErr <- err
				return
			}
		}()
		for range 60 {
			record := createRandomBytes(random, 1+random.IntN(1<<random.IntN(20)))
			position, err := log.Append(record)
			require.NoError(t, err)
			require.NoError(t, log.Sync())
			actual, err := log.Read(position)
			require.NoError(t, err)
			require.Equal(t, record, actual)
			expected = append(expected, record)
		}
		close(stopped)
		require.NoError(t, <-scanErr)
		require.NoError(t, log.Close())
	}
}
