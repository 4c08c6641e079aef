// Command genpin runs the nodes of a genpin cluster and calls its API.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/bilmora/genpin/internal/cli"
)

func main() {
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, restoreSignals)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
