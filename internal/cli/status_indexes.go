package cli

import (
	"cmp"
	"fmt"
	"strings"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const indexTableHeader = "INDEX\tTARGET RECALL\tMEASURED RECALL (5TH PERCENTILE)\tSTATE"

func formatIndexes(indexes []*genpinv1.IndexStatus) (rows []string) {
	for _, index := range indexes {
		entry := index.Entry
		name := strings.TrimSpace(formatEnum(entry.GetKind(), "INDEX_KIND_") + " " + quoteIfUnsafe(cmp.Or(entry.GetName(), "(default)")))
		var measurements []string
		for _, measured := range entry.GetCalibration().GetMeasurements() {
			class := formatEnum(measured.QueryClass, "QUERY_CLASS_")
			measurements = append(measurements, fmt.Sprintf("%s %.3f (%.2f)", class, measured.Recall, measured.RecallP05))
		}
		states := []string{"exact"}
		if active := entry.GetActive(); active != nil {
			states[0] = fmt.Sprintf("trained on %d documents", active.RowCount)
		}
		if index.Activity != "" {
			states = append(states, quoteIfUnsafe(index.Activity))
		}
		if len(index.BuildingHosts) > 0 {
			states = append(states, "building on "+strings.Join(index.BuildingHosts, ", "))
		}
		target := "-"
		if index.TargetRecall != 0 {
			target = fmt.Sprint(index.TargetRecall)
		}
		columns := []string{name, target, cmp.Or(strings.Join(measurements, ", "), "-"), strings.Join(states, "; ")}
		rows = append(rows, strings.Join(columns, "\t"))
	}
	return rows
}
