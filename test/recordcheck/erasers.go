package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
	"github.com/bilmora/genpin/test/erasure/planted"
)

const (
	// The deadline must be eight retention windows, so a run with erasures has short leases.
	erasureLeaseTTL = 5 * time.Second
	erasureDeadline = time.Minute
	secretKeyName   = "secret_key"

	eraseEntities history.Method = "Erase"
	// scanFiles has the preceding ErasureStatus as its request. Its response has the paths of each secret, in JSON.
	scanFiles history.Method = "ScanFiles"
)

var secretPattern = regexp.MustCompile(`secret-\d+-end`)

// buildSecretEvents returns an item of each kind that the erasure of the entity secret deletes.
func buildSecretEvents(secret string) []*genpinv1.Event {
	edge := &genpinv1.PutEdge{SourceId: "acquaintance", Type: "knows", TargetId: secret, Properties: buildValues(secret)}
	key := &genpinv1.PutKey{Name: secretKeyName, Value: secret, EntityId: secret}
	note := &genpinv1.PutOwnDocument{OwnerId: secret, Document: &genpinv1.PutDocument{Id: "note", Text: secret}}
	return []*genpinv1.Event{
		buildRow(secret, baseGroup, buildValues(secret)),
		buildNode(secret, secret),
		buildEdge(secret, "knows", secret),
		{Change: &genpinv1.Event_PutEdge{PutEdge: edge}},
		{Change: &genpinv1.Event_PutKey{PutKey: key}},
		{Change: &genpinv1.Event_PutOwnDocument{PutOwnDocument: note}},
	}
}

// runEraser writes entities, and erases each after it has written a few more.
func (c *clients) runEraser(ctx context.Context, random *rand.Rand) {
	const liveSecretCount = 20
	var secrets []string
	c.runStream(ctx, &genpinv1.OpenStreamRequest{Stream: "erased"}, func(bool) *genpinv1.AppendRequest {
		_ = wait.Sleep(ctx, drawDuration(random, 500*time.Millisecond))
		if len(secrets) == liveSecretCount {
			c.repeatCall(ctx, eraseEntities, &genpinv1.EraseRequest{EntityIds: secrets[:1]}, &genpinv1.AppendResponse{})
			secrets = secrets[1:]
		}
		secret := fmt.Sprintf("secret-%d-end", c.writer.GetTime())
		secrets = append(secrets, secret)
		events := append(c.buildMarker(c.newStamp("erased")), buildSecretEvents(secret)...)
		return &genpinv1.AppendRequest{Transactions: []*genpinv1.Transaction{{Events: events}}}
	})
}

// runFileScanner searches the nodes' directories and logs, and the backup location, after each status.
func (c *clients) runFileScanner(ctx context.Context, random *rand.Rand) error {
	for wait.Sleep(ctx, drawDuration(random, 4*time.Second)) == nil {
		sent := c.writer.GetTime()
		statusContext, cancel := context.WithTimeout(ctx, 3*callTimeout)
		status, _ := c.goClient.GetStatus(statusContext) // A later scan follows.
		cancel()
		if status.GetErasure() == nil {
			continue
		}
		paths := map[string][]string{}
		err := errors.Join(findSecrets(filepath.Join(c.directory, "data"), paths), findSecrets(filepath.Join(c.directory, "logs"), paths))
		if err != nil {
			return err
		}
		encoded, _ := json.Marshal(paths) // Strings are always encodable.
		c.writer.WriteCall(scanFiles, "", sent, status.Erasure, wrapperspb.Bytes(encoded), nil)
	}
	return nil
}

// findSecrets adds the files of directory to the paths of each secret that they have.
func findSecrets(directory string, paths map[string][]string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		files := planted.Files{}
		if err == nil && entry.Type().IsRegular() && entry.Name() != "ballast" {
			var content []byte
			if content, err = os.ReadFile(path); err == nil {
				err = files.AddFile(path, content)
			}
		}
		isFound := map[string]bool{}
		for _, match := range secretPattern.FindAll(files[path], -1) {
			if secret := string(match); !isFound[secret] {
				isFound[secret] = true
				paths[secret] = append(paths[secret], path)
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
