package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/bilmora/genpin/internal/apierror"
)

const jsonFlag = "json"

func isJSON(command *cobra.Command) bool {
	value, _ := command.Root().PersistentFlags().GetBool(jsonFlag)
	return value
}

// jsonMessage gives a protobuf message the JSON form that the HTTP API uses.
type jsonMessage struct{ proto.Message }

func (m jsonMessage) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(m.Message)
}

// formatJSON returns value as one line of JSON.
func formatJSON(value any) (string, error) {
	if message, ok := value.(proto.Message); ok {
		value = jsonMessage{message}
	}
	var line strings.Builder
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return escapeControls(strings.TrimSpace(line.String())), err
}

// printResult prints result with --json, and otherwise what writeText writes, with tabs aligned as columns.
// writeText gets a protobuf message after quoteFields, so that stored text cannot add a line or column.
func printResult[Result any](command *cobra.Command, result Result, writeText func(io.Writer, Result)) error {
	if isJSON(command) {
		line, err := formatJSON(result)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), line)
		}
		return err
	}
	return writeAlignedText(command.OutOrStdout(), result, writeText)
}

// writeAlignedText writes the text form of printResult to output.
func writeAlignedText[Result any](output io.Writer, result Result, writeText func(io.Writer, Result)) error {
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	if message, ok := any(result).(proto.Message); ok {
		message = proto.Clone(message)
		quoteFields(message.ProtoReflect())
		result = message.(Result)
	}
	writeText(table, result)
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := text.WriteTo(escapingWriter{output})
	return err
}

func printError(command *cobra.Command, err error) {
	const prefix = "genpin: " // the client's errors have it already
	// Further lines are indented, so that text from a file or server cannot pass for another message.
	text := prefix + escapeControls(strings.ReplaceAll(strings.TrimPrefix(err.Error(), prefix), "\n", "\n  "))
	if isJSON(command) {
		converted := apierror.FromError(err)
		details := converted.ToProto()
		details.Message = strings.ToValidUTF8(err.Error(), "\uFFFD")
		if converted.Code == codes.Unknown {
			details.Code = 0
		}
		if line, err := formatJSON(map[string]jsonMessage{"error": {details}}); err == nil {
			text = line
		}
	}
	fmt.Fprintln(command.ErrOrStderr(), text)
}

func newLogHandler(command *cobra.Command, level slog.Level) slog.Handler {
	if isJSON(command) {
		return slog.NewJSONHandler(escapingWriter{command.ErrOrStderr()}, &slog.HandlerOptions{Level: level})
	}
	return slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: level})
}

// formatEnum turns a name such as REPLICA_PHASE_DISK_FULL into "disk full".
func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(value.String(), prefix)), "_", " ")
}

func formatDuration(duration *durationpb.Duration) string {
	if duration == nil {
		return "unknown"
	}
	return duration.AsDuration().Round(time.Millisecond).String()
}
