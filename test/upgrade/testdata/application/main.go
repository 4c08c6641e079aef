// This program is compiled in the source tree of the previous release. For each revision on standard input, it adds a
// column, writes it, and prints the row as its session and its snapshot see it.
// Arguments: the gateway addresses, the certificate authority's file, and a token.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/row"
)

const name = "go_application"

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Hour)
	defer cancel()
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(requireValue(os.ReadFile(os.Args[2])))
	c := requireValue(client.New(client.Options{
		Gateways: strings.Split(os.Args[1], ","), TLS: &tls.Config{RootCAs: authorities}, Token: os.Args[3],
	}))
	producer := requireValue(c.OpenProducer(ctx, name))
	session := c.NewSession()
	snapshot := session.NewSnapshot()
	request := &genpinv1.GetContextRequest{Features: &genpinv1.FeatureQuery{EntityId: name, Groups: []string{name}, Packed: true}}
	for {
		var revision int
		requireValue(fmt.Scan(&revision))
		column := &genpinv1.Column{Name: fmt.Sprint("column_", revision), Type: genpinv1.ColumnType_COLUMN_TYPE_INT64}
		group := &genpinv1.FeatureGroupSchema{Name: name, Columns: []*genpinv1.Column{column}}
		requireValue(c.ExtendSchema(ctx, &genpinv1.Schema{FeatureGroups: []*genpinv1.FeatureGroupSchema{group}}))
		values := requireValue(structpb.NewStruct(map[string]any{column.Name: revision}))
		put := &genpinv1.Event_PutFeatures{PutFeatures: &genpinv1.PutFeatures{EntityId: name, Group: name, Values: values}}
		session.Observe(requireValue(producer.Append(ctx, []*genpinv1.Event{{Change: put}}, nil)))
		fmt.Println("session", formatRow(ctx, c, requireValue(session.GetContext(ctx, request))),
			"snapshot", formatRow(ctx, c, requireValue(snapshot.GetContext(ctx, request))))
	}
}

func formatRow(ctx context.Context, c *client.Client, response *genpinv1.GetContextResponse) string {
	columns, cells, err := c.DecodeFeatures(ctx, response.Features[0])
	var values []string
	for index, cell := range requireValue(cells, err) {
		if cell.State == row.Present {
			values = append(values, fmt.Sprint(columns[index].Name, "=", cell.Int))
		}
	}
	return strings.Join(values, ",")
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Panic(err)
	}
	return value
}
