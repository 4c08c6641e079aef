// Package pgcredentials lets a long-lived PostgreSQL client pick up a rotated password. The driver reads a client
// certificate for each connection, but the password file only when it parses a connection string.
package pgcredentials

import "github.com/jackc/pgx/v5/pgconn"

// Reload gives config the password that connectionString, from which it was parsed, names now. config must be a copy
// for one connection. It keeps its password if the file is unreadable or empty, as during a rotation.
func Reload(config *pgconn.Config, connectionString string) {
	if current, err := pgconn.ParseConfig(connectionString); err == nil && current.Password != "" {
		config.Password = current.Password
	}
}
