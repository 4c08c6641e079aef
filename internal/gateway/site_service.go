package gateway

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/health/grpc_health_v1"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/clusterstatus"
	"github.com/bilmora/genpin/internal/membership"
	"github.com/bilmora/genpin/internal/node"
	"github.com/bilmora/genpin/internal/wait"
)

// siteMetricsLifetime bounds how often scrapes, which need no token, make a gateway call the other nodes.
const siteMetricsLifetime = time.Second

// siteStatusService is AdminService with ClusterStatus.sites.
type siteStatusService struct{ *adminService }

// GetStatus checks the gateways meanwhile, so that a lost site costs one timeout.
func (s siteStatusService) GetStatus(ctx context.Context, request *genpinv1.GetStatusRequest) (*genpinv1.ClusterStatus, error) {
	if s.node.Spec.Site == "" {
		return s.adminService.GetStatus(ctx, request)
	}
	evidence := siteEvidence{config: s.node.Config, members: s.node.GetMembers()}
	var check sync.WaitGroup
	check.Go(func() { evidence.gatewaySites = s.checkGateways(ctx) })
	status, err := s.adminService.GetStatus(ctx, request)
	check.Wait()
	if err != nil {
		return nil, err
	}
	evidence.status = status
	status.Sites = evidence.listSites()
	return status, nil
}

// checkGateways returns siteEvidence.gatewaySites.
func (s siteStatusService) checkGateways(ctx context.Context) map[string]bool {
	ctx, cancel := context.WithTimeout(ctx, s.node.Timing.Extend(clusterstatus.Timeout, 4))
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	isHealthyBySite := map[string]bool{}
	check := func(spec membership.Member) {
		isHealthy := false
		if connection, err := s.node.DialNode(spec.Name, spec.Address); err == nil {
			// A gateway that does not answer has no status.
			response, _ := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
			isHealthy = response.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING
		}
		mutex.Lock()
		defer mutex.Unlock()
		isHealthyBySite[spec.Site] = isHealthyBySite[spec.Site] || isHealthy
	}
	for _, spec := range s.node.GetMembers().ListGateways() {
		calls.Go(func() { check(spec) })
	}
	calls.Wait()
	return isHealthyBySite
}

var (
	siteLagMetric = prometheus.NewDesc("genpin_site_lag_seconds",
		"For how long the site has lacked a generation that the others have; +Inf if unknown.", []string{"site"}, nil)
	siteAwaitedMetric = prometheus.NewDesc("genpin_site_is_awaited",
		"1 if publication waits for the replicas of the site.", []string{"site"}, nil)
	siteSurvivableMetric = prometheus.NewDesc("genpin_site_is_loss_survivable",
		"1 if the cluster would go on serving without the site, as far as this gateway can tell.", []string{"site"}, nil)
)

// siteCollector exports ClusterStatus.sites, which it fetches when it is scraped.
type siteCollector struct {
	lifetime context.Context
	admin    siteStatusService

	mutex     wait.Mutex
	fetchTime time.Time
	sites     []*genpinv1.SiteStatus
}

// Describe implements prometheus.Collector.
func (c *siteCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- siteLagMetric
	descriptions <- siteAwaitedMetric
	descriptions <- siteSurvivableMetric
}

// Collect implements prometheus.Collector.
func (c *siteCollector) Collect(metrics chan<- prometheus.Metric) {
	for _, site := range c.getSites() {
		addGauge := func(description *prometheus.Desc, value float64) {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, site.Name)
		}
		addGauge(siteSurvivableMetric, node.ConvertBool[float64](site.IsLossSurvivable))
		if site.Progress != nil {
			lag := math.Inf(1)
			if site.Progress.Lag != nil {
				lag = site.Progress.Lag.AsDuration().Seconds()
			}
			addGauge(siteLagMetric, lag)
			addGauge(siteAwaitedMetric, node.ConvertBool[float64](site.Progress.IsAwaited))
		}
	}
}

func (c *siteCollector) getSites() []*genpinv1.SiteStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.admin.node.Spec.Site != "" && time.Since(c.fetchTime) >= siteMetricsLifetime {
		// GetStatus names what it cannot reach instead of failing.
		status, _ := c.admin.GetStatus(c.lifetime, &genpinv1.GetStatusRequest{OmitSourceCheckpoints: true})
		c.sites = status.GetSites()
		c.fetchTime = time.Now()
	}
	return c.sites
}
