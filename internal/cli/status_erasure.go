package cli

import (
	"fmt"
	"io"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

const erasureTableHeader = "ERASURE WAITS FOR\tBECAUSE"

func writeErasure(writer io.Writer, status *genpinv1.ErasureStatus) {
	if status == nil {
		return
	}
	fmt.Fprintf(writer, "erased through\tgeneration %d, age %s, deadline %s\n",
		status.ErasedGeneration, formatDuration(status.Age), formatDuration(status.Deadline))
	if status.RoundGeneration > status.ErasedGeneration {
		fmt.Fprintf(writer, "erasing through\tgeneration %d\n", status.RoundGeneration)
	}
}

func formatErasureHolders(status *genpinv1.ErasureStatus) (rows []string) {
	for _, holder := range status.GetHolders() {
		rows = append(rows, holder.Name+"\t"+holder.Cause)
	}
	return rows
}
