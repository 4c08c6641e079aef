package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
)

func formatRedundancy(list []*genpinv1.Redundancy) (rows []string) {
	for _, redundancy := range list {
		tolerance := "no failure"
		if count := int(redundancy.ToleratedFailureCount); count > 0 {
			tolerance = english.Plural(count, "failure", "")
		}
		causes := cmp.Or(strings.Join(redundancy.Causes, "; "), "-")
		rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%s", redundancy.Name, redundancy.MemberCount, tolerance, causes))
	}
	return rows
}
