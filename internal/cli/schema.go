package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func newSchemaCommand() *cobra.Command {
	command := newClientCommand(&cobra.Command{
		Use:   "schema",
		Short: "Show or change the schema",
		Args:  cobra.NoArgs,
	}, func(invocation *invocation) error {
		schema, err := callWithTimeout(invocation, invocation.client.GetOutboxSchema)
		if err != nil {
			return err
		}
		return printResult(invocation.command, schema, writeSchema)
	})
	command.AddCommand(newSetRecallCommand())
	command.AddCommand(newClientCommand(&cobra.Command{
		Use:   "extend FILE",
		Short: "Add groups, columns, vectors, keywords and declared names from a JSON file (\"-\" for standard input)",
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
	command.AddCommand(newClientCommand(&cobra.Command{
		Use:   "drop-group GROUP...",
		Short: "Hide feature groups from all later reads; this cannot be undone",
		Args:  cobra.MinimumNArgs(1),
	}, func(invocation *invocation) error {
		return dropFromSchema(invocation, &genpinv1.DropFromSchemaRequest{FeatureGroups: invocation.arguments})
	}))
	command.AddCommand(newClientCommand(&cobra.Command{
		Use:   "drop-column GROUP COLUMN...",
		Short: "Hide columns of a feature group from all later reads; this cannot be undone",
		Args:  cobra.MinimumNArgs(2),
	}, func(invocation *invocation) error {
		request := &genpinv1.DropFromSchemaRequest{}
		for _, name := range invocation.arguments[1:] {
			request.Columns = append(request.Columns, &genpinv1.ColumnReference{Group: invocation.arguments[0], Name: name})
		}
		return dropFromSchema(invocation, request)
	}))
	command.AddCommand(newDropVectorCommand())
	return command
}

func newDropVectorCommand() *cobra.Command {
	request := &genpinv1.DropFromSchemaRequest{}
	command := newClientCommand(&cobra.Command{
		Use:   "drop-vector [NAME...]",
		Short: "Refuse all later searches and writes of vectors, and keep the documents; this cannot be undone",
	}, func(invocation *invocation) error {
		request.Vectors = invocation.arguments
		if request.SizeVT() == 0 {
			return errors.New("nothing to drop: expected a NAME or --default")
		}
		return dropFromSchema(invocation, request)
	})
	command.Flags().BoolVar(&request.DefaultVector, "default", false, "drop the vector that has no name")
	return command
}

// formatVector describes a vector, which is dropped unless endGeneration is 0.
// vectorSettings is a DocumentSchema or a VectorSchema.
type vectorSettings interface {
	GetDimension() uint32
	GetMetric() genpinv1.Metric
	GetRecall() float64
	GetEndGeneration() uint64
}

func formatVector(vector vectorSettings) string {
	if vector.GetEndGeneration() != 0 {
		return fmt.Sprint("dropped at generation ", vector.GetEndGeneration())
	}
	text := fmt.Sprintf("%d dimensions, %s", vector.GetDimension(), formatEnum(vector.GetMetric(), "METRIC_"))
	if vector.GetRecall() != 0 {
		text += fmt.Sprint(", recall ", vector.GetRecall())
	}
	return text
}

func dropFromSchema(invocation *invocation, request *genpinv1.DropFromSchemaRequest) error {
	schema, err := callWithTimeout(invocation, func(ctx context.Context) (*genpinv1.Schema, error) {
		return invocation.client.DropFromSchema(ctx, request)
	})
	if err != nil {
		return err
	}
	return printResult(invocation.command, schema, writeSchema)
}

func writeSchema(writer io.Writer, schema *genpinv1.Schema) {
	fmt.Fprintf(writer, "version\t%d\n", schema.Version)
	if documents := schema.Documents; documents != nil {
		fmt.Fprintf(writer, "documents\t%s\n", formatVector(documents))
	}
	for _, vector := range schema.Vectors {
		fmt.Fprintf(writer, "vector %s\t%s\n", quoteIfUnsafe(vector.Name), formatVector(vector))
	}
	if schema.Keywords != nil {
		fmt.Fprintf(writer, "keywords\tsince generation %d\n", schema.Keywords.FirstGeneration)
	}
	var rows []string
	for _, group := range schema.FeatureGroups {
		for _, column := range group.Columns {
			description := formatEnum(column.Type, "COLUMN_TYPE_")
			if endGeneration := cmp.Or(column.EndGeneration, group.EndGeneration); endGeneration != 0 {
				description = fmt.Sprint("dropped at generation ", endGeneration)
			}
			rows = append(rows, group.Name+"\t"+column.Name+"\t"+description)
		}
	}
	writeTable(writer, "GROUP\tCOLUMN\tTYPE", rows)
	rows = nil
	for _, edgeType := range schema.EdgeTypes {
		rows = append(rows, edgeType.Name)
	}
	writeTable(writer, "EDGE TYPE", rows)
	rows = nil
	for _, edgeType := range schema.ReversibleEdgeTypes {
		state := "being backfilled"
		if edgeType.CompleteGeneration != 0 {
			state = fmt.Sprint("complete since generation ", edgeType.CompleteGeneration)
		}
		rows = append(rows, quoteIfUnsafe(edgeType.Name)+"\t"+state)
	}
	writeTable(writer, "REVERSIBLE EDGE TYPE\tREVERSE EDGES", rows)
	rows = nil
	for _, label := range schema.Labels {
		rows = append(rows, label.Name)
	}
	writeTable(writer, "LABEL", rows)
	rows = nil
	for _, key := range schema.UniqueKeys {
		rows = append(rows, key.Name)
	}
	writeTable(writer, "UNIQUE KEY", rows)
	rows = nil
	for _, restriction := range schema.FilterRestrictions {
		if restriction.EndGeneration == 0 {
			rows = append(rows, strings.Join(restriction.Labels, ", ")+"\t"+strings.Join(restriction.Properties, ", ")+"\t"+restriction.Stream)
		}
	}
	writeTable(writer, "LABELS\tNOT COMPARABLE WITH PROPERTIES\tSTREAM", rows)
}
