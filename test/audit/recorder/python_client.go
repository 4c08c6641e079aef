package recorder

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/wait"
	"github.com/bilmora/genpin/test/audit/history"
)

// pythonAppendTimeout outlasts every fault: the client must obtain each receipt by itself.
const pythonAppendTimeout = 10 * time.Minute

//go:embed python_client.py
var pythonClientScript string

// pythonProcess runs python_client.py.
type pythonProcess struct {
	input  io.Writer
	output *bufio.Reader
}

// runPythonProcess calls run with a process that reads, or that appends to stream if that is not empty.
func (c *client) runPythonProcess(ctx context.Context, stream string, timeout time.Duration, run func(pythonProcess) error) error {
	arguments := map[string]any{"gateways": listAddresses(c.Gateways), "timeout": timeout.Seconds()}
	if c.TLS != nil {
		arguments["ca_file"] = c.CAFile
		arguments["token"] = c.Token
	}
	encodedArguments, encodeError := json.Marshal(arguments)
	command := exec.CommandContext(ctx, c.Python, "-c", pythonClientScript, string(encodedArguments), stream)
	command.Stderr = os.Stderr
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(encodeError, inputError, outputError, command.Start()); err != nil {
		return fmt.Errorf("start the Python client with %s: %w", c.Python, err)
	}
	if err := errors.Join(run(pythonProcess{input, bufio.NewReader(output)}), input.Close(), command.Wait()); err != nil {
		return fmt.Errorf("run the Python client: %w", err)
	}
	return nil
}

// call returns the client's error, or else fills in response.
func (p pythonProcess) call(request, response proto.Message) (*history.Error, error) {
	line, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(request)
	if err != nil {
		return nil, err
	}
	if _, err := p.input.Write(append(line, '\n')); err != nil {
		return nil, err
	}
	if line, err = p.output.ReadBytes('\n'); err != nil {
		return nil, err
	}
	var result struct {
		Response json.RawMessage
		Error    *history.Error
	}
	if err := json.Unmarshal(line, &result); err != nil || result.Error != nil {
		return result.Error, err
	}
	return nil, protojson.Unmarshal(result.Response, response)
}

// runPythonReader sends default and max_staleness reads through the Python client.
func (c *client) runPythonReader(ctx, load context.Context) error {
	return c.runPythonProcess(ctx, "", callTimeout, func(process pythonProcess) error {
		for c.pause(load, 1) {
			request := (&reader{client: c, mode: pickElement(c.random, []int{modeNewest, modeBounded})}).drawRequest()
			request.SessionToken = ""
			if request.Features != nil {
				request.Features.Packed = false // The client asks for packed rows, and decodes them.
			}
			sent := c.writer.GetTime()
			response := &genpinv1.GetContextResponse{}
			failure, err := process.call(request, response)
			if err != nil {
				return err
			}
			c.writer.WriteCall(history.GetContext, history.PythonClient, sent, request, response, failure)
		}
		return nil
	})
}

// runPythonProducer appends whole and staged transactions through one producer of the Python client.
func (c *client) runPythonProducer(ctx, load context.Context) error {
	if !c.waitForUpgrade(load) {
		return nil
	}
	return c.runPythonProcess(ctx, pythonStream, pythonAppendTimeout, func(process pythonProcess) error {
		// The client hides its epoch, and the checker needs none for a stream whose state it has not seen.
		for sequence := uint64(1); c.pause(load, 8); sequence++ {
			var requests []*genpinv1.AppendRequest
			if c.drawChance(0.3) {
				requests = c.drawStagedRequests(pythonStream, 0, sequence)
			} else {
				transactions := []*genpinv1.Transaction{c.drawTransaction(c.getSharedSpace())}
				requests = append(requests, &genpinv1.AppendRequest{Stream: pythonStream, FirstSequence: sequence, Transactions: transactions})
			}
			for _, request := range requests {
				if err := c.sendPythonAppend(ctx, process, request); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (c *client) sendPythonAppend(ctx context.Context, process pythonProcess, request *genpinv1.AppendRequest) error {
	sent := c.writer.GetTime()
	receipt := &genpinv1.AppendResponse{}
	failure, err := process.call(request, receipt)
	if err != nil {
		return err
	}
	c.writer.WriteCall(history.Append, history.PythonClient, sent, request, receipt, failure)
	if failure != nil && failure.Reason == "DISK_FULL" && wait.Sleep(ctx, retryDelay) == nil {
		// The nodes with space can all be down.
		return c.sendPythonAppend(ctx, process, request)
	}
	if failure != nil {
		return fmt.Errorf("append sequence %d to %s: %w", request.FirstSequence, request.Stream, failure)
	}
	return nil
}
