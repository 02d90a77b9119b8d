package chainfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

const maxReportedProblems = 20

// problemList collects error messages and keeps the first maxReportedProblems.
type problemList struct {
	messages []string
	count    int
}

func (p *problemList) add(message string) {
	p.count++
	if p.count <= maxReportedProblems {
		p.messages = append(p.messages, message)
	}
}

func (p *problemList) toError() error {
	if p.count == 0 {
		return nil
	}
	text := strings.Join(p.messages, "\n")
	if p.count > len(p.messages) {
		text += fmt.Sprintf("\nand %d more errors", p.count-len(p.messages))
	}
	return errors.New(text)
}

// keyPath addresses a value in the chain file by mapping keys (string) and list indexes (int).
type keyPath []any

func (p keyPath) extend(elements ...any) keyPath { return slices.Concat(p, elements) }

func (p keyPath) String() string {
	var text strings.Builder
	for _, element := range p {
		if index, isIndex := element.(int); isIndex {
			fmt.Fprintf(&text, "[%d]", index)
		} else {
			fmt.Fprintf(&text, ".%s", element)
		}
	}
	return strings.TrimPrefix(text.String(), ".")
}

// findNode returns the node at path, or else its nearest ancestor. It returns nil for a File built in code.
func (f *File) findNode(path keyPath) (node *yaml.Node, isExact bool) {
	node = f.root
	for _, element := range path {
		child := findChild(node, element)
		if child == nil {
			return node, false
		}
		node = child
	}
	return node, true
}

// findChild skips null values, as the decoder does.
func findChild(node *yaml.Node, element any) *yaml.Node {
	if node == nil {
		return nil
	}
	listIndex := 0
	for index, child := range node.Content {
		if child.Tag == "!!null" {
			continue
		}
		if node.Kind == yaml.SequenceNode && element == listIndex ||
			node.Kind == yaml.MappingNode && index%2 == 1 && element == node.Content[index-1].Value {
			return child
		}
		listIndex++
	}
	return nil
}

// validator reports problems at their position in file.
type validator struct {
	problemList
	file *File
	// locations holds the time zones that file names, under the rules of its database.
	locations map[string]*time.Location
}

func (v *validator) reportProblem(path keyPath, format string, arguments ...any) {
	message := fmt.Sprintf("%s: %s", path, fmt.Sprintf(format, arguments...))
	if v.count < maxReportedProblems {
		if node, _ := v.file.findNode(path); node != nil {
			message = fmt.Sprintf("line %d: %s", node.Line, message)
		}
	}
	v.add(message)
}
