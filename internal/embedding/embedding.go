// Package embedding turns query text into a vector through an OpenAI-compatible endpoint.
package embedding

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// maxResponseBytes bounds the memory of one call. A vector of 65,536 dimensions has less than half as many.
const maxResponseBytes = 4 << 20

// Client calls one model of one endpoint. It is safe for concurrent use.
type Client struct {
	url    *url.URL
	model  string
	apiKey string
}

// NewClient returns a client that posts to baseURL/embeddings. apiKey may be empty.
// It leaves the machine only over TLS.
func NewClient(baseURL, model, apiKey string) (*Client, error) {
	parsed, err := url.Parse(baseURL)
	hasHTTPScheme := err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https")
	if !hasHTTPScheme || parsed.Host == "" {
		return nil, errors.New("the embedding URL must have the form http[s]://HOST[:PORT]/PATH")
	}
	if apiKey != "" && parsed.Scheme == "http" && !isLoopback(parsed.Hostname()) {
		return nil, fmt.Errorf("an API key is sent only over https or to loopback, but the embedding URL is %s",
			parsed.Redacted())
	}
	return &Client{url: parsed.JoinPath("embeddings"), model: model, apiKey: apiKey}, nil
}

func isLoopback(host string) bool {
	address, _ := netip.ParseAddr(host) // the zero address is not loopback
	return host == "localhost" || address.IsLoopback()
}

// EmbedText returns the vector of text. An error names the endpoint, and never contains the API key.
func (c *Client) EmbedText(ctx context.Context, text string) ([]float32, error) {
	content, err := c.postText(ctx, text)
	if err != nil {
		return nil, fmt.Errorf("embedding endpoint %s: %w", c.url.Host, err)
	}
	var response struct {
		Data []struct {
			Embedding []float32 `json:"embedding"`
		} `json:"data"`
	}
	err = json.Unmarshal(content, &response)
	if err != nil || len(response.Data) != 1 || len(response.Data[0].Embedding) == 0 {
		return nil, fmt.Errorf("embedding endpoint %s: expected one vector in data[0].embedding, but got %s",
			c.url.Host, c.quoteResponse(content))
	}
	return response.Data[0].Embedding, nil
}

// postText returns the body of a successful response.
func (c *Client) postText(ctx context.Context, text string) ([]byte, error) {
	body, err := json.Marshal(map[string]string{"model": c.model, "input": text, "encoding_format": "float"})
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url.String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if c.apiKey != "" {
		request.Header.Set("Authorization", "Bearer "+c.apiKey)
	}
	// A redirect would send the text and the key to an address that nobody has configured.
	httpClient := http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, errors.Unwrap(err) // the *url.Error repeats the URL, whose query can hold a secret
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status %d: %s", response.StatusCode, c.quoteResponse(content))
	}
	return content, err
}

// quoteResponse returns the start of content for an error message. Some endpoints repeat a key that they refuse.
func (c *Client) quoteResponse(content []byte) string {
	text := string(content)
	if c.apiKey != "" {
		text = strings.ReplaceAll(text, c.apiKey, "[API key]")
	}
	return fmt.Sprintf("%.300q", text)
}
