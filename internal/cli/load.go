package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"slices"
	"strings"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/bilmora/genpin/internal/capture/mapping"
	"github.com/bilmora/genpin/internal/load"
)

type loadFlags struct {
	mappingPath   string
	tableName     string
	group         string
	idTemplate    string
	isReplacement bool
}

func newLoadCommand() *cobra.Command {
	var options loadFlags
	command := newClientCommand(&cobra.Command{
		Use:   "load FILE... (--group NAME --id TEMPLATE | --mapping FILE)",
		Short: "Load Parquet, CSV or JSON Lines files, without delaying live events",
		Long: `Load the rows of files, directories or s3:// URLs. Every row is checked first, so a bad one changes nothing.
Repeat the command to continue after an interruption.

With --replace, the feature group or the mapping's documents become exactly the files, in one generation.
A document is deleted if the files lack it and its id fits a template, with any text in the placeholders. One that another
producer writes during the load can stay. The load is refused if another table's template begins with the same prefix.

An S3 URL has the options and credentials of backup_url. The same rows give the same values in every format:

  Types       A value of JSON Lines or Parquet keeps its type. NaN or #N/A among numbers is an error, and for a new feature
              so is any text. A mapping with on_invalid marks or omits a bad value instead of failing. A column without a
              value adds no feature. An existing float32 feature rounds fractions. An id column with an exponent (1e+05),
              or with floats from 2^53 (2^24 for float32), is an error.
  CSV         It needs a header; a column without a name is ignored. An empty cell is null. The delimiter is a comma,
              semicolon, tab or |. With semicolons, 0,5 is a number. Digits with a leading zero or +, or beyond int64, are
              text, and one text makes its column strings. Lists and vectors are JSON. Times stay as written.
  JSON Lines  One object on each line. Like CSV, it is UTF-8 or UTF-16, may be compressed with gzip, and has rows of at
              most 64 MiB.
  Parquet     A struct's field is the column struct.field. Dates, times and durations get PostgreSQL's text form. Maps,
              bytes, pandas periods and nested lists cannot be mapped.
  Directory   Names that begin with _ or . are skipped, and month=7/ gives a column. A Delta or Hudi table, and the
              output of an unfinished Spark job, are refused.`,
		Example: `  genpin load scores.parquet --group churn --id 'customer-{id}' --replace
  genpin load 's3://exports/articles?region=eu-west-1' --mapping mapping.yaml --table articles`,
		Args: cobra.MinimumNArgs(1),
	}, func(invocation *invocation) error { return runLoad(invocation, options) })
	flags := command.Flags()
	flags.StringVar(&options.group, "group", "", "the feature group that gets every column outside --id")
	flags.StringVar(&options.idTemplate, "id", "", "the entity's id, with columns in braces, such as 'customer-{id}'")
	flags.StringVar(&options.mappingPath, "mapping", "", "a mapping file, as for capture")
	flags.StringVar(&options.tableName, "table", "", "the mapping's table that the files hold, if it has several")
	flags.BoolVar(&options.isReplacement, "replace", false, "also delete what the files lack, all in one generation")
	command.MarkFlagsOneRequired("group", "mapping")
	command.MarkFlagsMutuallyExclusive("group", "mapping")
	command.MarkFlagsMutuallyExclusive("group", "table")
	command.MarkFlagsRequiredTogether("group", "id")
	return command
}

func runLoad(invocation *invocation, flags loadFlags) error {
	selectMapping := flags.newGroupMapping
	if flags.mappingPath != "" {
		table, err := flags.loadTable()
		if err != nil {
			return err
		}
		selectMapping = func([]string) (*mapping.Table, error) { return table, nil }
	}
	ballast := make([]byte, captureBallastBytes)
	defer runtime.KeepAlive(ballast)
	progress := &loadProgress{command: invocation.command}
	result, err := load.Run(invocation.command.Context(), load.Options{
		Client: invocation.client, CallTimeout: invocation.timeout, Locations: invocation.arguments,
		SelectMapping: selectMapping, IsReplacement: flags.isReplacement, Progress: progress,
	})
	progress.finishBar()
	if err != nil {
		return err
	}
	return printResult(invocation.command, result, writeLoadResult)
}

func (f loadFlags) loadTable() (*mapping.Table, error) {
	file, err := mapping.Load(f.mappingPath)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, table := range file.Tables {
		names = append(names, table.Name.Value)
	}
	selected := slices.DeleteFunc(slices.Clone(file.Tables), func(table *mapping.Table) bool {
		return f.tableName != "" && table.Name.Value != f.tableName && table.String() != f.tableName
	})
	if len(selected) != 1 {
		return nil, fmt.Errorf("--table is %q, expected the name of exactly one table of %s: %q", f.tableName, f.mappingPath, names)
	}
	if f.isReplacement {
		err = file.CheckDocumentReplacement(selected[0])
	}
	return selected[0], err
}

// newGroupMapping returns the mapping that --group and --id stand for.
func (f loadFlags) newGroupMapping(columnNames []string) (*mapping.Table, error) {
	featureNames := slices.DeleteFunc(slices.Clone(columnNames), func(name string) bool {
		return strings.Contains(f.idTemplate, "{"+name+"}")
	})
	if columnNames != nil && len(featureNames) == 0 {
		return nil, fmt.Errorf("the input has only the columns %q, which are in --id", columnNames)
	}
	features := map[string]any{"group": f.group, "id": f.idTemplate, "columns": featureNames}
	if columnNames == nil {
		features["columns"] = "all"
	}
	// JSON is YAML, and quotes every name.
	content, err := json.Marshal(map[string]any{"tables": []any{map[string]any{"table": f.group, "features": []any{features}}}})
	if err != nil {
		return nil, err
	}
	file, err := mapping.Parse("--id", content)
	if err != nil {
		return nil, err
	}
	file.Tables[0].ForgetFile()
	return file.Tables[0], nil
}

// loadProgress implements load.Progress.
type loadProgress struct {
	command *cobra.Command
	bar     *progressbar.ProgressBar
}

func (p *loadProgress) finishBar() {
	if p.bar != nil {
		_ = p.bar.Finish()
	}
}

func (p *loadProgress) BeginPhase(activity string, rowCount int64) {
	p.finishBar()
	p.bar = newProgressBar(p.command, activity, rowCount, progressbar.OptionShowIts(), progressbar.OptionSetItsString("rows"))
}

func (p *loadProgress) AddRows(count int) { _ = p.bar.Add(count) }

func (p *loadProgress) Warn(message string) {
	if p.bar != nil {
		_ = p.bar.Clear()
	}
	slog.New(newLogHandler(p.command, slog.LevelWarn)).Warn(message)
}

func writeLoadResult(writer io.Writer, result load.Result) {
	fmt.Fprintf(writer, "rows\t%d\n", result.RowCount)
	if result.InvalidValueCount > 0 {
		fmt.Fprintf(writer, "invalid values\t%d\n", result.InvalidValueCount)
	}
	if result.DeletedCount > 0 {
		fmt.Fprintf(writer, "deleted items\t%d\n", result.DeletedCount)
	}
	fmt.Fprintf(writer, "generation\t%d\nsession token\t%s\n", result.Generation, result.SessionToken)
}
