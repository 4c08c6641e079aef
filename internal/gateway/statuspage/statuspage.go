// Package statuspage serves the operators' web page. The files hold no cluster data and need no token;
// the page calls the HTTP API with the token that its user enters.
package statuspage

import (
	"embed"
	"net/http"
)

//go:embed assets
var assets embed.FS

// Register adds the page at / and its files at /assets/.
func Register(mux *http.ServeMux) {
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'")
		path := "assets/" + request.PathValue("file")
		if request.URL.Path == "/" {
			path += "status.html"
		}
		http.ServeFileFS(writer, request, assets, path)
	})
	mux.Handle("GET /{$}", handler)
	mux.Handle("GET /assets/{file}", handler)
}
