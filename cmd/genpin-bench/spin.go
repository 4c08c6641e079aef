package main

import (
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"

	"github.com/spf13/cobra"
)

// newSpinCommand returns the other program of --busy-threads. It ends with its standard input, and so with its parent.
func newSpinCommand() *cobra.Command {
	var threadCount int
	var cpus string
	command := &cobra.Command{Use: "spin", Hidden: true, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		if err := restrictGenerator(cpus); err != nil {
			return err
		}
		runtime.GOMAXPROCS(threadCount + 1)
		for range threadCount {
			go func() {
				for { //nolint:staticcheck // using the CPU is the purpose
				}
			}()
		}
		_, err := io.Copy(io.Discard, command.InOrStdin())
		return err
	}}
	command.Flags().IntVar(&threadCount, "threads", 1, "")
	command.Flags().StringVar(&cpus, "cpus", "", "")
	return command
}

// startBusyThreads starts a process with threadCount spinning threads on a list of CPUs, or on any if that is empty.
func startBusyThreads(threadCount int, cpus string) (stop func(), err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	process := exec.Command(self, "spin", "--threads", strconv.Itoa(threadCount), "--cpus", cpus) //nolint:noctx // its input ends it
	process.Stderr = os.Stderr
	input, err := process.StdinPipe()
	if err != nil {
		return nil, err
	}
	return func() {
		input.Close()
		_ = process.Wait() // it has printed its error
	}, process.Start()
}
