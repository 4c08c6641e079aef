package cli

import (
	"errors"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/eventfile"
)

// input is a file named on the command line, or standard input.
type input struct {
	io.ReadCloser
	name string
	// file is set for a regular file, which can be read twice.
	file *os.File
	size int64
	// mayGrow makes checkEvents accept an incomplete last line. readEvents still fails at that line.
	mayGrow bool
}

func openInput(command *cobra.Command, path string) (*input, error) {
	if path == "-" {
		reader := command.InOrStdin()
		return newInput(io.NopCloser(reader), "standard input", reader), nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return newInput(file, path, file), nil
}

// newInput returns an input that reads from reader. source is what reader wraps; it is a regular file also if the
// shell has redirected one to standard input.
func newInput(reader io.ReadCloser, name string, source io.Reader) *input {
	result := &input{ReadCloser: reader, name: name, size: -1}
	if file, isFile := source.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && isSavedFile(info) {
			result.file = file
			result.size = info.Size()
		}
	}
	return result
}

// isSavedFile reports whether info is a regular file that has a name. A shell passes a here-string through a pipe or
// through a deleted file, depending on its size, and both must be treated alike.
func isSavedFile(info os.FileInfo) bool {
	return info.Mode().IsRegular() && info.Sys().(*syscall.Stat_t).Nlink > 0
}

// readMessage reads a file that holds one message as JSON.
func readMessage(command *cobra.Command, path string, message proto.Message) error {
	source, err := openInput(command, path)
	if err != nil {
		return err
	}
	defer source.Close()
	return eventfile.ReadMessage(source, source.name, message)
}

// checkEvents reads a regular file once without saving anything, so that a file with a bad line changes nothing.
func (i *input) checkEvents(command *cobra.Command, options eventfile.Options) error {
	if i.file == nil {
		return nil
	}
	startOffset, err := i.file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	err = i.readEvents(command, "checking", options, func(eventfile.Record) error { return nil })
	if err != nil && (!i.mayGrow || !errors.Is(err, eventfile.ErrIncompleteLine)) {
		return err
	}
	_, err = i.file.Seek(startOffset, io.SeekStart)
	return err
}

func (i *input) readEvents(command *cobra.Command, activity string, options eventfile.Options, handle func(eventfile.Record) error) error {
	bar := newProgressBar(command, activity, i.size, progressbar.OptionShowBytes(true))
	defer func() { _ = bar.Finish() }()
	options.Name = i.name
	return eventfile.Read(command.Context(), io.TeeReader(i, progressWriter{bar}), options, handle)
}

// progressWriter ignores the error of a bar that has passed its total, because a file may grow while it is read.
type progressWriter struct{ bar *progressbar.ProgressBar }

func (w progressWriter) Write(data []byte) (int, error) {
	_ = w.bar.Add(len(data))
	return len(data), nil
}

// addSchema makes options check events against the outbox's schema.
func addSchema(invocation *invocation, options *eventfile.Options) (err error) {
	options.FetchSchema = func() (*genpinv1.Schema, error) {
		return callWithTimeout(invocation, invocation.client.GetOutboxSchema)
	}
	options.Schema, err = options.FetchSchema()
	return err
}

func isProgressVisible(command *cobra.Command) bool {
	file, isFile := command.ErrOrStderr().(*os.File)
	return isFile && term.IsTerminal(int(file.Fd())) && !isJSON(command)
}

// newProgressBar returns a bar that is drawn only on a terminal. A total of -1 is unknown.
func newProgressBar(command *cobra.Command, activity string, total int64, options ...progressbar.Option) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total, append(options,
		progressbar.OptionSetWriter(command.ErrOrStderr()),
		progressbar.OptionSetVisibility(isProgressVisible(command)),
		progressbar.OptionSetDescription(activity),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionShowCount(),
		progressbar.OptionClearOnFinish(),
	)...)
}
