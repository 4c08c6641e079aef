package postgres

import (
	"context"
	"fmt"
	"regexp"
	"strings"
)

// standbyNamePattern matches the quoted and unquoted words of synchronous_standby_names.
var standbyNamePattern = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,()"]+`)

// checkSynchronousStandbys refuses a source that can take capture for a synchronous standby. Its commits would then
// wait for the outbox, and return although no real standby has them.
func (s *source) checkSynchronousStandbys(ctx context.Context) error {
	var standbyNames, applicationName string
	err := s.connection.QueryRow(ctx, "SELECT current_setting('synchronous_standby_names'), current_setting('application_name')").Scan(&standbyNames, &applicationName)
	if err != nil || !matchesStandbyName(standbyNames, applicationName) {
		return err
	}
	return fmt.Errorf("the source has synchronous_standby_names = %s, which also matches capture's application_name %q, so commits would wait for capture "+
		"instead of a standby; list only the standbys, by name", quoteLiteral(standbyNames), applicationName)
}

// matchesStandbyName reports whether a value of synchronous_standby_names has applicationName or the wildcard.
func matchesStandbyName(standbyNames, applicationName string) bool {
	for _, name := range standbyNamePattern.FindAllString(standbyNames, -1) {
		if name[0] == '"' {
			name = strings.ReplaceAll(name[1:len(name)-1], `""`, `"`)
		}
		if name == "*" || strings.EqualFold(name, applicationName) {
			return true
		}
	}
	return false
}
