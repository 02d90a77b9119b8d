package analyst_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

const (
	browserTimeout = 10 * time.Minute
	waitTimeout    = 30 * time.Second
)

// page is a tab of headless Chromium. A script error or a content security violation fails the test.
type page struct {
	t   testing.TB
	ctx context.Context
	// signIn sets url and token.
	url, token string
}

func openPage(t testing.TB, extraOptions ...chromedp.ExecAllocatorOption) *page {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	// Chromium leaves its socket's directory behind when it is killed. The path of t.TempDir is too long for a socket.
	temporaryDirectory, err := os.MkdirTemp("", "chromium-")
	requireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(temporaryDirectory) })
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.Flag("disable-quic", true),
		chromedp.Env("LANGUAGE=en_US", "TMPDIR="+temporaryDirectory),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancelTimeout := context.WithTimeout(context.Background(), browserTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, append(options, extraOptions...)...)
	ctx, cancelTab := chromedp.NewContext(ctx)
	p := &page{t: t, ctx: ctx}
	p.runActions(chromedp.EmulateViewport(1440, 1000))
	messages, isDrained := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(isDrained)
		for message, err := range messages {
			if err == nil && message.Source != "network" && (message.IsException() || message.Type == "error") {
				t.Errorf("browser console: %s (%s:%d)", message.Text, message.URL, message.Line+1)
			}
		}
	}()
	t.Cleanup(func() {
		cancelTab()
		cancelAllocator()
		cancelTimeout()
		<-isDrained
	})
	return p
}

func (p *page) runActions(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	requireNoError(p.t, chromedp.Do(p.ctx, actions...))
}

// signIn opens the default page on the cluster's first aggregator.
func (p *page) signIn(cluster *localcluster.Cluster) {
	p.url, p.token = "http://"+cluster.Aggregators[0].HTTPAddress+"/", cluster.AnalystToken
	p.openPage("#token=" + p.token)
	p.waitForText("#total-sales", "Sales")
}

// openPage loads the page with the query string search.
func (p *page) openPage(search string) {
	p.t.Helper()
	p.runActions(chromedp.Navigate(p.url + "?" + search))
}

func (p *page) waitUntil(check func() error) error {
	ctx, cancel := context.WithTimeout(p.ctx, waitTimeout)
	defer cancel()
	return localcluster.WaitUntil(ctx, check)
}

// waitForValue waits until a JavaScript expression, converted to text with collapsed white space, contains expected.
func (p *page) waitForValue(expression, expected string) {
	p.t.Helper()
	requireNoError(p.t, p.waitUntil(func() error {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+expression+")"))
		text = strings.Join(strings.Fields(text), " ")
		if err == nil && !strings.Contains(text, expected) {
			err = fmt.Errorf("%s is %q, expected %q", expression, text, expected)
		}
		return err
	}))
}

// evaluateText returns the value of a JavaScript expression, which must be a string, without outer white space.
func (p *page) evaluateText(expression string) string {
	p.t.Helper()
	text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](expression))
	requireNoError(p.t, err)
	return strings.TrimSpace(text)
}

func (p *page) waitForText(selector string, expected ...string) {
	p.t.Helper()
	for _, text := range expected {
		p.waitForValue(fmt.Sprintf("document.querySelector(%q)?.innerText", selector), text)
	}
}

// waitForDetails is waitForText under "Show details", which it then switches off again.
func (p *page) waitForDetails(selector string, expected ...string) {
	p.t.Helper()
	p.click("[name=details]:not(:checked)")
	p.waitForElement("[name=details]:checked")
	p.waitForText(selector, expected...)
	p.click("[name=details]:checked")
	p.waitForElement("[name=details]:not(:checked)")
}

// waitForElement waits until selector matches and no batch is loading, so that the element will not move.
func (p *page) waitForElement(selector string) {
	p.t.Helper()
	p.waitForValue(fmt.Sprintf("document.querySelector(%q) && !document.querySelector('[aria-busy=true]')", selector),
		"true")
}

func (p *page) click(selector string) {
	p.t.Helper()
	p.waitForElement(selector)
	p.runActions(chromedp.Click(chromedp.CSS(selector)))
}

func (p *page) selectOption(name, value string) {
	p.t.Helper()
	selector := fmt.Sprintf("select[name=%s]", name)
	p.waitForElement(selector)
	p.runActions(chromedp.SetValue(chromedp.CSS(selector), value))
}

type namedCheck struct {
	name  string
	check func(*page)
}

// runChecks runs each check as a subtest of t, in this tab.
func (p *page) runChecks(t *testing.T, checks []namedCheck) {
	for _, c := range checks {
		t.Run(c.name, func(t *testing.T) {
			subtestTab := *p
			subtestTab.t = t
			c.check(&subtestTab)
		})
	}
}

// downloadFile exports a panel as CSV through its menu.
func (p *page) downloadFile(panel string) (name, content string) {
	p.t.Helper()
	directory := p.t.TempDir()
	behavior := browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: directory}
	_, err := chromedp.CallBrowser(p.ctx, browser.SetDownloadBehavior, behavior)
	requireNoError(p.t, err)
	p.click("#" + panel + " .export-menu button")
	p.click("#" + panel + " [data-format=csv]")
	requireNoError(p.t, p.waitUntil(func() error {
		paths, _ := filepath.Glob(filepath.Join(directory, "*.csv"))
		if len(paths) == 0 {
			return os.ErrNotExist
		}
		data, err := os.ReadFile(paths[0])
		name, content = filepath.Base(paths[0]), string(data)
		if content == "" {
			return os.ErrNotExist
		}
		return err
	}))
	return name, content
}

func (p *page) downloadCSV(panel string) string {
	p.t.Helper()
	_, content := p.downloadFile(panel)
	return content
}
