package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	testDirectory = "/parent/log"
	firstSegment  = testDirectory + "/0000000001.wal"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func isCorruption(err error) bool {
	_, found := errors.AsType[*CorruptionError](err)
	return found
}

func openAndReplay(fs vfs.FS, options Options) (log *Log, records [][]byte, err error) {
	log, err = Open(fs, testDirectory, options, func(_ Position, record []byte) error {
		records = append(records, record)
		return nil
	})
	return log, records, err
}

// writeLog creates a log of count records, each synced by itself.
func writeLog(t testing.TB, fs vfs.FS, options Options, count int) (log *Log, records [][]byte, positions []Position) {
	log, _, err := openAndReplay(fs, options)
	requireNoError(t, err)
	for i := range count {
		record := bytes.Repeat([]byte{byte(i + 1)}, i%5*10)
		position, err := log.Append(record[:len(record)/2], record[len(record)/2:])
		requireNoError(t, errors.Join(err, log.Sync()))
		records, positions = append(records, record), append(positions, position)
	}
	return log, records, positions
}

func readRawFile(t testing.TB, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	requireNoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	requireNoError(t, err)
	return data
}

func writeRawFile(t testing.TB, fs vfs.FS, path string, data []byte) {
	requireNoError(t, fs.MkdirAll(fs.PathDir(path), 0o700))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(slices.Clone(data))
	requireNoError(t, errors.Join(err, file.Close()))
}

func isPrefix(prefix, records [][]byte) bool {
	return len(prefix) <= len(records) && slices.EqualFunc(prefix, records[:len(prefix)], bytes.Equal)
}

func TestReadScanReplayAndRemove(t *testing.T) {
	fs, options := vfs.NewMem(), Options{SegmentBytes: 200}
	log, records, positions := writeLog(t, fs, options, 50)
	for i, position := range positions {
		if record, err := log.Read(position); err != nil || !bytes.Equal(record, records[i]) {
			t.Fatalf("Read of record %d returned %v, %v", i, record, err)
		}
	}
	var scanned []Position
	requireNoError(t, log.Scan(positions[7], positions[31], func(position Position, _ []byte) error {
		scanned = append(scanned, position)
		return nil
	}))
	if !slices.Equal(scanned, positions[7:31]) {
		t.Errorf("Scan visited %v, expected %v", scanned, positions[7:31])
	}
	requireNoError(t, log.RemoveBefore(positions[20]))
	if _, err := log.Read(positions[0]); !errors.Is(err, ErrRemoved) {
		t.Errorf("Read of a removed record returned %v", err)
	}
	end := log.GetEndPosition()
	requireNoError(t, log.Close())
	if _, err := log.Append(nil); !errors.Is(err, ErrClosed) {
		t.Errorf("Append after Close returned %v", err)
	}
	for from, expected := range map[Position][][]byte{positions[20]: records[20:], positions[49]: records[49:], end: nil} {
		options.ReplayFrom = from
		log, replayed, err := openAndReplay(fs, options)
		if err != nil || !slices.EqualFunc(replayed, expected, bytes.Equal) {
			t.Fatalf("replay from %x returned %d records and %v, expected %d records", from, len(replayed), err, len(expected))
		}
		requireNoError(t, log.Close())
	}
	if _, _, err := openAndReplay(fs, Options{ReplayFrom: positions[0]}); !isCorruption(err) {
		t.Errorf("replay from a removed segment returned %v", err)
	}
}

// The crash happens before a random file operation, and keeps a random subset of unsynced blocks.
func TestPowerLossKeepsSyncedRecords(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs, options := vfs.NewCrashableMem(), Options{SegmentBytes: 40 << 10}
		var records [][]byte
		syncedCount := 0
		for range 4 {
			var crashed *vfs.MemFS
			// Open reads sealed segments concurrently.
			var remainingOperations atomic.Int64
			remainingOperations.Store(int64(random.IntN(80)))
			log, replayed, err := openAndReplay(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
				if remainingOperations.Add(-1) == -1 {
					crashed = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 60, RNG: random})
				}
				return nil
			})), options)
			if err != nil || len(replayed) < syncedCount || !isPrefix(replayed, records) {
				t.Fatalf("seed %d: replayed %d of %d synced records, error %v", seed, len(replayed), syncedCount, err)
			}
			if crashed == nil {
				records, syncedCount = replayed, len(replayed)
			}
			for crashed == nil {
				syncedCount = len(records)
				for range 1 + random.IntN(4) {
					records = append(records, bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(6000)))
					_, err := log.Append(records[len(records)-1])
					requireNoError(t, err)
				}
				requireNoError(t, log.Sync())
			}
			fs = crashed
		}
	}
}

func TestEveryDamagedByteIsCorruption(t *testing.T) {
	fs := vfs.NewMem()
	log, _, _ := writeLog(t, fs, Options{SegmentBytes: 400}, 6)
	segment := readRawFile(t, fs, firstSegment)
	for offset := range log.GetEndPosition().getOffset() {
		damaged, damagedFS := slices.Clone(segment), vfs.NewMem()
		damaged[offset] ^= 0x10
		writeRawFile(t, damagedFS, firstSegment, damaged)
		if _, _, err := openAndReplay(damagedFS, Options{}); !isCorruption(err) {
			t.Fatalf("offset %d: Open returned %v", offset, err)
		}
	}
}

func TestDamagedSealedSegmentIsCorruption(t *testing.T) {
	const path = testDirectory + "/0000000002.wal"
	for name, damage := range map[string]func(vfs.FS){
		"removed":   func(fs vfs.FS) { requireNoError(t, fs.Remove(path)) },
		"truncated": func(fs vfs.FS) { writeRawFile(t, fs, path, readRawFile(t, fs, path)[:60]) },
		"replaced":  func(fs vfs.FS) { writeRawFile(t, fs, path, readRawFile(t, fs, firstSegment)) },
	} {
		fs := vfs.NewMem()
		log, _, _ := writeLog(t, fs, Options{SegmentBytes: 200}, 30)
		damage(fs)
		if err := log.Scan(0, math.MaxUint64, func(Position, []byte) error { return nil }); !isCorruption(err) {
			t.Errorf("%s: Scan returned %v", name, err)
		}
		if _, _, err := openAndReplay(fs, Options{}); !isCorruption(err) {
			t.Errorf("%s: Open returned %v", name, err)
		}
	}
}

func TestWriteFailureIsPermanent(t *testing.T) {
	toggle := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	log, _, _ := writeLog(t, errorfs.Wrap(vfs.NewMem(), toggle), Options{}, 1)
	_, err := log.Append([]byte("x"))
	requireNoError(t, err)
	toggle.On()
	firstErr := log.Sync()
	toggle.Off()
	_, appendErr := log.Append([]byte("y"))
	for _, err := range []error{firstErr, log.Sync(), appendErr, log.Close()} {
		if !errors.Is(err, errorfs.ErrInjected) {
			t.Errorf("got %v, expected the injected error", err)
		}
	}
}

func TestConcurrentAppendsAreReadableAfterSync(t *testing.T) {
	log, err := Open(vfs.Default, t.TempDir(), Options{SegmentBytes: 4 << 10}, nil)
	requireNoError(t, err)
	var writers sync.WaitGroup
	for writer := range 8 {
		writers.Go(func() {
			for i := range 50 {
				expected := fmt.Append(nil, writer, i)
				if i == writer {
					expected = bytes.Repeat(expected, maxBufferedBytes/4)
				}
				position, appendErr := log.Append(expected[:len(expected)-1], expected[len(expected)-1:])
				syncErr := log.Sync()
				if record, err := log.Read(position); errors.Join(appendErr, syncErr, err) != nil || !bytes.Equal(record, expected) {
					t.Errorf("writer %d, record %d: %v", writer, i, errors.Join(appendErr, syncErr, err))
				}
			}
		})
	}
	writers.Wait()
	requireNoError(t, log.Close())
}

func TestWriteFileIsDurableAndChecksummed(t *testing.T) {
	const path = testDirectory + "/file"
	fs := vfs.NewCrashableMem()
	requireNoError(t, CreateDirectory(fs, testDirectory))
	if _, err := ReadFile(fs, path); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("ReadFile of a missing file returned %v", err)
	}
	requireNoError(t, errors.Join(WriteFile(fs, path, []byte("old")), WriteFile(fs, path, []byte("new"))))
	if data, err := ReadFile(fs.CrashClone(vfs.CrashCloneCfg{}), path); err != nil || string(data) != "new" {
		t.Errorf("ReadFile after a power loss returned %q, %v", data, err)
	}
	for _, damaged := range [][]byte{nil, make([]byte, 4), readRawFile(t, fs, path)[1:]} {
		writeRawFile(t, fs, path, damaged)
		if _, err := ReadFile(fs, path); !isCorruption(err) {
			t.Errorf("ReadFile of %q returned %v", damaged, err)
		}
	}
}

// FuzzOpen overwrites and truncates a valid segment. Open must report corruption or replay a prefix.
func FuzzOpen(f *testing.F) {
	source := vfs.NewMem()
	_, records, _ := writeLog(f, source, Options{SegmentBytes: 600}, 10)
	segment := readRawFile(f, source, firstSegment)
	f.Add(uint16(0), uint16(len(segment)), []byte{})
	f.Add(uint16(100), uint16(300), []byte("damage"))
	f.Add(uint16(36), uint16(len(segment)), segment[segmentHeaderBytes:])
	f.Fuzz(func(t *testing.T, offset, length uint16, patch []byte) {
		fs, damaged := vfs.NewMem(), slices.Clone(segment)
		copy(damaged[int(offset)%len(damaged):], patch)
		writeRawFile(t, fs, firstSegment, damaged[:min(int(length), len(damaged))])
		log, replayed, err := openAndReplay(fs, Options{})
		if isCorruption(err) {
			return
		}
		if err != nil || !isPrefix(replayed, records) {
			t.Fatalf("Open returned %v and records %v", err, replayed)
		}
		requireNoError(t, log.Close())
		if _, again, err := openAndReplay(fs, Options{}); err != nil || !slices.EqualFunc(again, replayed, bytes.Equal) {
			t.Fatalf("the second Open returned %v and %d records, expected %d", err, len(again), len(replayed))
		}
	})
}

func TestVerifyVisitsEveryRecordOnce(t *testing.T) {
	log, err := Open(vfs.NewMem(), "/log", Options{SegmentBytes: 1000}, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	const recordCount = 100
	var first Position
	expectedBytes := 0
	for i := range recordCount {
		position, err := log.Append(make([]byte, 7*i))
		if err != nil {
			t.Fatal(err)
		}
		first, expectedBytes = cmp.Or(first, position), expectedBytes+recordHeaderBytes+7*i
	}
	if err := log.Sync(); err != nil {
		t.Fatal(err)
	}
	for _, maxBytes := range []uint32{1, 300, 5000} {
		totalBytes := 0
		for position, byteCount := first, 0; position != 0; totalBytes += byteCount {
			if position, byteCount, err = log.Verify(position, maxBytes); err != nil || byteCount == 0 {
				t.Fatalf("Verify with maxBytes %d checked %d bytes, with error %v", maxBytes, byteCount, err)
			}
		}
		if totalBytes != expectedBytes {
			t.Errorf("Verify with maxBytes %d checked %d bytes, expected %d", maxBytes, totalBytes, expectedBytes)
		}
	}
}

func TestRecordsLargerThanOneStepAreReplayed(t *testing.T) {
	fs, options := vfs.NewMem(), Options{SegmentBytes: 16 * ioStepBytes}
	log, records, _ := writeLog(t, fs, options, 1)
	for _, length := range []int{ioStepBytes, ioStepBytes + 1, 3*ioStepBytes - 1} {
		record := make([]byte, length)
		_, _ = rand.NewChaCha8([32]byte{}).Read(record)
		_, err := log.Append(record)
		requireNoError(t, errors.Join(err, log.Sync()))
		records = append(records, record)
	}
	requireNoError(t, log.Close())
	log, replayed, err := openAndReplay(fs, options)
	requireNoError(t, err)
	defer log.Close()
	if len(replayed) != len(records) || !isPrefix(records, replayed) {
		t.Fatalf("the %d replayed records differ from the %d written ones", len(replayed), len(records))
	}
}
