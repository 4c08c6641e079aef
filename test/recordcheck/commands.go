package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
)

// commandFailure is the recorded reason of a genpin command's failure.
const commandFailure = "COMMAND_FAILED"

// newCommand prepares genpin with the cluster file and the administrator's token.
func (c *clients) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.binary, append(arguments[:len(arguments):len(arguments)], "--config", c.configPath)...)
	command.Env = append(os.Environ(), "GENPIN_TOKEN="+c.administratorToken)
	return command
}

func (c *clients) runCommand(ctx context.Context, arguments ...string) error {
	_, err := getOutput(c.newCommand(ctx, arguments...))
	return err
}

// getOutput runs command. Its error has the arguments and the standard error.
func getOutput(command *exec.Cmd) ([]byte, error) {
	output, err := command.Output()
	if exit, hasFailed := errors.AsType[*exec.ExitError](err); hasFailed {
		err = fmt.Errorf("%s: %w: %s", command, err, exit.Stderr)
	}
	return output, err
}
