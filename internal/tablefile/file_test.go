package tablefile

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/backup"
	"github.com/bilmora/genpin/internal/backup/backuptest"
)

func putObject(t *testing.T, bucketURL, key, content string) {
	opened, err := backup.OpenFileLocation(t.Context(), bucketURL)
	require.NoError(t, err)
	require.NoError(t, opened.Bucket.WriteAll(t.Context(), key, []byte(content), nil))
}

func putFile(t *testing.T, path, content string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
}

// K1353
func TestChangedInputFailsTheRead(t *testing.T) {
	const original = "id,score\n1,0.5\n"
	bucketURL := backuptest.StartFakeS3(t)
	path := filepath.Join(t.TempDir(), "scores.csv")
	for _, replacement := range []string{"id,score\n1,0.7\n", "id,score\n1,0.8765\n2,0.8765\n", "id,score\n1,1\n"} {
		for name, test := range map[string]struct {
			location string
			change   func()
		}{
			"object":      {backuptest.AddKey(bucketURL, "scores.csv"), func() { putObject(t, bucketURL, "scores.csv", replacement) }},
			"overwritten": {path, func() { putFile(t, path, replacement) }},
			"removed":     {path, func() { require.NoError(t, os.Remove(path)) }},
			"removed object": {backuptest.AddKey(bucketURL, "scores.csv"), func() {
				opened, err := backup.OpenFileLocation(t.Context(), bucketURL)
				require.NoError(t, err)
				require.NoError(t, opened.Bucket.Delete(t.Context(), "scores.csv"))
			}},
			"emptied object": {backuptest.AddKey(bucketURL, "scores.csv"), func() { putObject(t, bucketURL, "scores.csv", "") }},
			"renamed": {"file://" + path, func() {
				putFile(t, path+".new", replacement)
				require.NoError(t, os.Chtimes(path+".new", time.Time{}, time.Unix(1, 0)))
				require.NoError(t, os.Rename(path+".new", path))
			}},
		} {
			putObject(t, bucketURL, "scores.csv", original)
			putFile(t, path, original)
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
			table, err := inspectLocations(t, test.location)
			require.NoError(t, err)
			test.change()
			err = table.ReadBatches(t.Context(), func(*Batch) error {
				t.Errorf("%s: got rows of another version", name)
				return nil
			})
			require.ErrorIs(t, err, ErrInputChanged, name)
		}
	}
}

// K1304: no failed request for an object passes for the end of the file.
func TestFailedReadIsNotTheEndOfAFile(t *testing.T) {
	t.Setenv("AWS_MAX_ATTEMPTS", "1")
	var isClosed, lacksBody atomic.Bool
	bucketURL := backuptest.StartInterceptedS3(t, func(writer http.ResponseWriter, request *http.Request, bucket http.Handler) {
		switch {
		case isClosed.Load():
			panic(http.ErrAbortHandler)
		case lacksBody.Load():
			recorder := httptest.NewRecorder()
			bucket.ServeHTTP(recorder, request)
			writer.Header().Set("ETag", recorder.Header().Get("ETag"))
			writer.Header().Set("Content-Range", recorder.Header().Get("Content-Range"))
		default:
			bucket.ServeHTTP(writer, request)
		}
	})
	putObject(t, bucketURL, "scores.csv", "id,score\n1,0.5\n")
	files, err := listFiles(t.Context(), backuptest.AddKey(bucketURL, "scores.csv"))
	require.NoError(t, err)
	for expected, fault := range map[string]*atomic.Bool{"closed the connection": &isClosed, "ended early": &lacksBody} {
		fault.Store(true)
		_, err = detectFormat(t.Context(), files[0])
		require.ErrorContains(t, err, expected)
		fault.Store(false)
	}
}

// K1354, K1355, K1356
func TestDiskAndS3ListTheSameFiles(t *testing.T) {
	bucketURL := backuptest.StartFakeS3(t)
	directory := t.TempDir()
	put := func(name, content string) {
		putObject(t, bucketURL, "scores/"+name, content)
		putFile(t, filepath.Join(directory, name), content)
	}
	put("day/part.csv", "id\n2\n")
	put("day-rerun/part.csv", "id\n1\n")
	put("table.parquet/part.csv", "id\n3\n")
	putObject(t, bucketURL, "scores", "")
	putObject(t, bucketURL, "scores/table.parquet", "")
	locations := []string{directory, backuptest.AddKey(bucketURL, "scores"), backuptest.AddKey(bucketURL, "scores/")}
	for _, location := range locations {
		requireNodes(t, `[{"id":1},{"id":2},{"id":3}]`, "id", location)
	}
	put("region=south/_temporary/0/part.csv", "id\n4\n")
	for _, location := range locations {
		_, err := readNodes(t, "id", location)
		require.ErrorContains(t, err, "has not finished")
	}
}
