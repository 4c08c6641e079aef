package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func newSchemaCommand() *cobra.Command {
	command := newClientCommand(&cobra.Command{
		Use:   "schema",
		Short: "Show or extend the schema",
		Args:  cobra.NoArgs,
	}, func(invocation *invocation) error {
		schema, err := callWithTimeout(invocation, invocation.client.GetOutboxSchema)
		if err != nil {
			return err
		}
		return printResult(invocation.command, schema, writeSchema)
	})
	command.AddCommand(newClientCommand(&cobra.Command{
		Use:   "extend FILE",
		Short: "Add the groups, columns and document settings of a JSON file (\"-\" for standard input)",
		Example: `  echo '{"feature_groups": [{"name": "usage", "columns": [{"name": "data_gb", "type": "COLUMN_TYPE_FLOAT64"}]}],
         "documents": {"dimension": 128, "metric": "METRIC_COSINE"}}' | genpin schema extend -`,
		Args: cobra.ExactArgs(1),
	}, func(invocation *invocation) error {
		addition := &genpinv1.Schema{}
		if err := readMessage(invocation.command, invocation.arguments[0], addition); err != nil {
			return err
		}
		schema, err := callWithTimeout(invocation, func(ctx context.Context) (*genpinv1.Schema, error) {
			return invocation.client.ExtendSchema(ctx, addition)
		})
		if err != nil {
			return err
		}
		return printResult(invocation.command, schema, writeSchema)
	}))
	return command
}

func writeSchema(writer io.Writer, schema *genpinv1.Schema) {
	fmt.Fprintf(writer, "version\t%d\n", schema.Version)
	if documents := schema.Documents; documents != nil {
		fmt.Fprintf(writer, "documents\t%d dimensions, %s\n", documents.Dimension, formatEnum(documents.Metric, "METRIC_"))
	}
	var rows []string
	for _, group := range schema.FeatureGroups {
		for _, column := range group.Columns {
			rows = append(rows, group.Name+"\t"+column.Name+"\t"+formatEnum(column.Type, "COLUMN_TYPE_"))
		}
	}
	writeTable(writer, "GROUP\tCOLUMN\tTYPE", rows)
	rows = nil
	for _, edgeType := range schema.EdgeTypes {
		rows = append(rows, edgeType.Name)
	}
	writeTable(writer, "EDGE TYPE", rows)
	rows = nil
	for _, label := range schema.Labels {
		rows = append(rows, label.Name)
	}
	writeTable(writer, "LABEL", rows)
	rows = nil
	for _, restriction := range schema.FilterRestrictions {
		if restriction.EndGeneration == 0 {
			rows = append(rows, strings.Join(restriction.Labels, ", ")+"\t"+strings.Join(restriction.Properties, ", ")+"\t"+restriction.Stream)
		}
	}
	writeTable(writer, "LABELS\tNOT COMPARABLE WITH PROPERTIES\tSTREAM", rows)
}
