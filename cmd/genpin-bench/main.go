// Command genpin-bench drives a genpin cluster with open-loop load and checks every answer.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "genpin-bench", Short: "Measure a genpin cluster and check its answers", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newRunCommand(), newSpinCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "genpin-bench:", err)
		os.Exit(1)
	}
}
