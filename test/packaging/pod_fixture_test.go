//go:build linux

package packaging

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

type probe struct {
	HTTPGet struct{ Path, Port, Scheme string }
}

type container struct {
	Args  []string
	Ports []struct {
		Name          string
		ContainerPort int
	}
	VolumeMounts                                []struct{ Name, MountPath string }
	StartupProbe, LivenessProbe, ReadinessProbe probe
}

type metadata struct {
	Name   string
	Labels map[string]string
}

type podSpec struct {
	SecurityContext            struct{ RunAsUser, FSGroup int }
	InitContainers, Containers []container
	Volumes                    []struct {
		Name   string
		Secret *struct{ SecretName string }
	}
}

// resource has the fields of a StatefulSet or a Service that the test acts on, in place of Kubernetes.
type resource struct {
	Kind     string
	Metadata metadata
	Spec     struct {
		Template struct {
			Metadata metadata
			Spec     podSpec
		}
		Selector map[string]any
		Ports    []struct {
			Port       int
			TargetPort string
		}
	}
}

func renderChart(t *testing.T, arguments ...string) (resourcesByKind map[string][]resource) {
	resourcesByKind = map[string][]resource{}
	decoder := yaml.NewDecoder(strings.NewReader(runProgram(t, "helm", append([]string{"template"}, arguments...)...)))
	for {
		var document any
		err := decoder.Decode(&document)
		if errors.Is(err, io.EOF) {
			return resourcesByKind
		}
		requireNoError(t, err)
		encoded, err := json.Marshal(document) // JSON matches field names in any letter case.
		requireNoError(t, err)
		var r resource
		requireNoError(t, json.Unmarshal(encoded, &r))
		resourcesByKind[r.Kind] = append(resourcesByKind[r.Kind], r)
	}
}

type pod struct {
	*host
	podSpec
	id         string
	labels     map[string]string
	entrypoint []string
	stop       func()
}

// createPod unpacks the image, and creates each volume as the kubelet would. secrets maps names to keys to contents.
func createPod(h *host, statefulSet resource, image string, secrets map[string]map[string]string) *pod {
	template, t := statefulSet.Spec.Template, h.t
	p := &pod{host: h, podSpec: template.Spec, labels: template.Metadata.Labels}
	p.id, p.uid, p.gid = p.labels["storesum/aggregator"], p.SecurityContext.RunAsUser, p.SecurityContext.FSGroup
	runProgram(t, "umoci", "unpack", "--image", image, h.root)
	var config struct {
		Process struct {
			Args []string
			User struct{ UID int }
		}
	}
	requireNoError(t, json.Unmarshal([]byte(readFile(t, h.getPath("config.json"))), &config))
	if config.Process.User.UID != p.uid || p.uid == 0 {
		t.Errorf("the image's user is %d and the pod's %d, expected the same, and not root", config.Process.User.UID, p.uid)
	}
	h.root, p.entrypoint = h.getPath("rootfs"), config.Process.Args
	h.createDirectory("/tmp", 0, 0o755) // The root file system is read-only.
	secretNames := map[string]string{}
	for _, volume := range p.Volumes {
		if volume.Secret != nil {
			secretNames[volume.Name] = volume.Secret.SecretName
		}
	}
	mountPaths := map[string]string{}
	for _, c := range slices.Concat(p.InitContainers, p.Containers) {
		for _, mount := range c.VolumeMounts {
			if previous, found := mountPaths[mount.Name]; found && previous != mount.MountPath {
				t.Fatalf("volume %s is at %s and %s, which the test cannot emulate", mount.Name, previous, mount.MountPath)
			}
			mountPaths[mount.Name] = mount.MountPath
		}
	}
	for name, path := range mountPaths {
		if secretNames[name] == "" {
			h.createDirectory(path, 0, fs.ModeSetgid|0o775)
			h.createDirectory(filepath.Join(path, "lost+found"), 0, 0o700)
		}
		for key, content := range secrets[secretNames[name]] {
			h.writeFile(filepath.Join(path, key), content)
		}
	}
	return p
}

func (p *pod) getPort(name string) int {
	for _, port := range p.Containers[0].Ports {
		if port.Name == name {
			return port.ContainerPort
		}
	}
	p.t.Fatalf("pod %s has no port %q", p.id, name)
	return 0
}

func (p *pod) startContainers() {
	for _, c := range p.InitContainers {
		requireNoError(p.t, p.runCommand(slices.Concat(p.entrypoint, c.Args)...))
	}
	p.stop = p.startService(slices.Concat(p.entrypoint, p.Containers[0].Args))
}

func (p *pod) waitForProbes(tlsConfig *tls.Config) {
	c := p.Containers[0]
	for _, probe := range []probe{c.StartupProbe, c.LivenessProbe, c.ReadinessProbe} {
		get := probe.HTTPGet
		url := fmt.Sprintf("%s://%s.example.com:%d%s", get.Scheme, p.id, p.getPort(get.Port), get.Path)
		p.waitForReply(request{tlsConfig: tlsConfig, url: url})
	}
}

// formatServiceHosts returns an /etc/hosts that maps each Service to the pod that it selects.
func formatServiceHosts(t *testing.T, services []resource, pods []*pod) (hosts string) {
	for _, service := range services {
		selected := slices.DeleteFunc(slices.Clone(pods), func(p *pod) bool {
			return slices.ContainsFunc(slices.Collect(maps.Keys(service.Spec.Selector)), func(key string) bool {
				return service.Spec.Selector[key] != p.labels[key]
			})
		})
		if len(selected) != 1 {
			t.Fatalf("Service %s selects %d pods, expected 1", service.Metadata.Name, len(selected))
		}
		for _, port := range service.Spec.Ports {
			if target := selected[0].getPort(port.TargetPort); target != port.Port {
				t.Fatalf("Service %s maps port %d to %d, which the test cannot emulate", service.Metadata.Name, port.Port, target)
			}
		}
		hosts += selected[0].address + " " + service.Metadata.Name + "\n"
	}
	return hosts
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return string(content)
}
