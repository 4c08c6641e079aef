package security

import (
	"crypto/x509"
	"math"

	"github.com/prometheus/client_golang/prometheus"
)

// RegisterExpiry exports when the certificate in use expires, or the authority that has issued it if that is earlier.
func (c *Credentials) RegisterExpiry(registry prometheus.Registerer) {
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "genpin_certificate_expiry_timestamp_seconds",
		Help: "When the node's certificate or its authority expires, as Unix time. It is 0 if the certificate is unreadable or invalid.",
	}, c.findExpiryTime))
}

func (c *Credentials) findExpiryTime() float64 {
	certificate, err := c.loadCertificate()
	if err != nil {
		return 0
	}
	options := x509.VerifyOptions{Roots: c.authorities, Intermediates: x509.NewCertPool(), CurrentTime: c.getTime()}
	for _, encoded := range certificate.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(encoded); err == nil {
			options.Intermediates.AddCert(intermediate)
		}
	}
	chains, err := certificate.Leaf.Verify(options)
	if err != nil {
		return 0
	}
	expiryTime := int64(math.MaxInt64)
	for _, link := range chains[0] {
		expiryTime = min(expiryTime, link.NotAfter.Unix())
	}
	return float64(expiryTime)
}
