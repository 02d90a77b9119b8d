package httpapi_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/httpapi"
)

func TestRefusalsAreJSONErrorsThatNameTheCause(t *testing.T) {
	mux := httpapi.NewMux(func() error { return errors.New("recovering") }, prometheus.NewRegistry())
	accepted := []httpapi.Token{{Name: "admin", Value: "a"}, {Name: "unset"}}
	forbidden := []httpapi.Token{{Name: "pos", Value: "p"}}
	echoQuery := func(writer http.ResponseWriter, request *http.Request) error {
		var query client.Query
		if err := httpapi.DecodeJSON(writer, request, 100, &query); err != nil {
			return err
		}
		return httpapi.WriteJSON(writer, query)
	}
	mux.Handle("POST /echo", httpapi.RequireToken(accepted, forbidden, httpapi.HandlerFunc(echoQuery)))
	mux.Handle("PUT /file", httpapi.HandlerFunc(func(http.ResponseWriter, *http.Request) error {
		return fmt.Errorf("write catalog: %w", syscall.ENOSPC)
	}))

	for _, test := range []struct {
		request, authorization, body string
		status                       int
		message                      string
	}{
		{"GET /healthz", "", "", 200, ""},
		{"GET /metrics", "", "", 200, ""},
		{"GET /readyz", "", "", 503, "recovering"},
		{"PUT /file", "", "", 507, "disk is full"},
		{"GET /absent", "", "", 404, `"/absent"`},
		{"GET /echo", "Bearer a", "", 405, "only POST"},
		{"POST /echo", "", "{}", 401, "admin token"},
		{"POST /echo", "Bearer ", "{}", 401, "admin token"},
		{"POST /echo", "Basic a", "{}", 401, "admin token"},
		{"POST /echo", "Bearer p", "{}", 403, "requires the admin token"},
		{"POST /echo", "bearer a", "{}\n", 200, ""},
		{"POST /echo", "Bearer a", "", 400, "empty"},
		{"POST /echo", "Bearer a", `{"form":1}`, 400, `"form"`},
		{"POST /echo", "Bearer a", `{"filter":{"aisle":[]}}`, 400, `"aisle"`},
		{"POST /echo", "Bearer a", `{"group_by":"day"}`, 400, `"group_by" has a JSON string; expected an array`},
		{"POST /echo", "Bearer a", `{"limit":1e99}`, 400, `"limit"`},
		{"POST /echo", "Bearer a", `{} {}`, 400, "after the JSON object"},
		{"POST /echo", "Bearer a", `{"from":"` + strings.Repeat("x", 100) + `"}`, 413, "100 bytes"},
	} {
		method, path, _ := strings.Cut(test.request, " ")
		request := httptest.NewRequest(method, path, strings.NewReader(test.body))
		request.Header.Set("Authorization", test.authorization)
		recorder := httptest.NewRecorder()
		mux.ServeHTTP(recorder, request)
		var reply struct{ Error client.Error }
		hasError := json.Unmarshal(recorder.Body.Bytes(), &reply) == nil && reply.Error.Code != ""
		if recorder.Code != test.status || hasError != (test.status != 200) ||
			!strings.Contains(reply.Error.Message, test.message) {
			t.Errorf("%+v: got status %d and body %s", test, recorder.Code, recorder.Body)
		}
	}
}

func TestServeFinishesActiveRequestAtShutdown(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	closed := &closeNotifier{Listener: listener, isClosed: make(chan struct{})}
	serveResult := make(chan error)
	go func() {
		handler := httpapi.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) error {
			cancel()
			<-closed.isClosed
			return httpapi.WriteJSON(writer, "done")
		})
		serveResult <- httpapi.Serve(ctx, closed, handler, slog.Default())
	}()
	var reply string
	err = client.NewEndpoint(listener.Addr().String(), "").Call(t.Context(), http.MethodGet, "/", nil, &reply)
	err = errors.Join(err, <-serveResult)
	if err != nil || reply != "done" {
		t.Errorf("reply = %q, error = %v", reply, err)
	}
}

func TestServeForbidsCachingUnlessAHandlerAllowsIt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	mux := httpapi.NewMux(func() error { return nil }, prometheus.NewRegistry())
	mux.HandleFunc("GET /totals", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /tagged", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Cache-Control", "private")
	})
	go func() { _ = httpapi.Serve(t.Context(), listener, mux, slog.Default()) }()
	for path, expected := range map[string]string{"/totals": "no-store", "/absent": "no-store", "/tagged": "private"} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String()+path, nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		if actual := strings.Join(response.Header.Values("Cache-Control"), ", "); actual != expected {
			t.Errorf("%s has Cache-Control %q, expected %q", path, actual, expected)
		}
	}
}

type closeNotifier struct {
	net.Listener
	isClosed chan struct{}
}

func (n *closeNotifier) Close() error {
	close(n.isClosed)
	return n.Listener.Close()
}

func TestPanicInHandlerEndsProcess(t *testing.T) {
	const childVariable = "STORESUM_TEST_PANIC"
	if os.Getenv(childVariable) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), childVariable+"=1")
		output, _ := command.CombinedOutput()
		if command.ProcessState.ExitCode() != 2 || !strings.Contains(string(output), "panic: broken invariant") {
			t.Errorf("got %v and output %s; expected exit status 2 and the panic", command.ProcessState, output)
		}
		return
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("broken invariant") })
	go func() { t.Log(httpapi.Serve(context.Background(), listener, handler, slog.Default())) }()
	t.Log(client.NewEndpoint(listener.Addr().String(), "").Call(t.Context(), http.MethodGet, "/", nil, nil))
}
