package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/bilmora/genpin/internal/wait"
)

const (
	loadedGroup     = "loaded"
	documentMapping = `tables: [{table: articles, documents: [{id: "loaded-document-{id}", text: stamp}]}]`
)

// runLoader replaces set with `genpin load --replace` until ctx ends, and completes its last load.
func (c *clients) runLoader(ctx context.Context, random *rand.Rand, set dataSet) error {
	path := filepath.Join(c.directory, set.name+".csv")
	arguments := []string{"load", path, "--replace", "--group", set.group, "--id", set.name + "-{id}"}
	if set.group == "" {
		mappingPath := filepath.Join(c.directory, set.name+".yaml")
		if err := os.WriteFile(mappingPath, []byte(documentMapping), 0o600); err != nil {
			return err
		}
		arguments = []string{"load", path, "--replace", "--mapping", mappingPath}
	}
	stamps := make([]string, set.itemCount)
	for wait.Sleep(ctx, drawDuration(random, 2*time.Second)) == nil {
		stamp := c.newStamp(set.name)
		content := []byte("id,stamp\n")
		for index := range stamps {
			stamps[index] = pickElement(random, "", stamps[index], stamp)
			if stamps[index] != "" {
				content = fmt.Appendf(content, "%d,%s\n", index, stamps[index])
			}
		}
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return err
		}
		sent := c.writer.GetTime()
		err := c.repeatLoad(context.WithoutCancel(ctx), random, arguments)
		c.writer.WriteCall(writeDataSet, set.name, sent, set.sampleItems(stamps), &emptypb.Empty{}, nil)
		if err != nil {
			return err
		}
	}
	return c.waitForLastVersion(context.WithoutCancel(ctx), set)
}

// repeatLoad repeats the command until it succeeds. It sometimes kills the first attempt.
func (c *clients) repeatLoad(ctx context.Context, random *rand.Rand, arguments []string) error {
	timeout := pickElement(random, recoveryTimeout, drawDuration(random, time.Second))
	return wait.Poll(ctx, 200*time.Millisecond, 2*recoveryTimeout, func() error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		timeout = recoveryTimeout
		err := c.runCommand(ctx, arguments...)
		if err != nil {
			c.recordFault("interrupted or failed load", err.Error())
		}
		return err
	})
}
