package ingest

import (
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
)

// maxNormalizationFactor is that of U+FDFA, whose 3 bytes NFKC turns into 33.
const maxNormalizationFactor = 11

// countNormalizedText bounds what a request adds to the keyword index, because publication waits for that.
func (e *Encoder) countNormalizedText(rules Rules, text string) *apierror.Error {
	if text == "" || rules.Schema.Schema.GetKeywords() == nil || e.expansion.getRequestBytes()*maxNormalizationFactor <= limits.MaxNormalizedTextBytes {
		return nil
	}
	e.normalizedBytes += estimateNormalizedBytes(text)
	if e.normalizedBytes > limits.MaxNormalizedTextBytes {
		return apierror.NewLimitExceeded("put_document.text", e.normalizedBytes, limits.MaxNormalizedTextBytes,
			"bytes of text in the request so far, after Unicode normalization")
	}
	return nil
}

// estimateNormalizedBytes ignores a decomposition of up to twice a character's size. Most of those are composed again.
func estimateNormalizedBytes(text string) int {
	byteCount := len(text)
	for offset, character := range text {
		if character < utf8.RuneSelf {
			continue
		}
		properties := norm.NFKC.PropertiesString(text[offset:])
		if decomposedBytes := len(properties.Decomposition()); decomposedBytes > 2*properties.Size() {
			byteCount += decomposedBytes - properties.Size()
		}
	}
	return byteCount
}
