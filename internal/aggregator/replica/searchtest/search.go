// Package searchtest searches the states of a protocol model exhaustively.
package searchtest

import (
	"fmt"
	"slices"
)

// SearchStates visits, breadth first, every state that expand reaches from the zero State. It returns the shortest
// trace to a violation, or nil.
func SearchStates[State comparable](
	actorCount int, isViolation func(State) bool, expand func(state State, actor int, emit func(string, State)),
) (stateCount int, trace []string) {
	type step struct {
		state       State
		parentIndex int32
		actor       uint8
		action      string
	}
	steps := []step{{}}
	visited := map[State]bool{steps[0].state: true}
	for index := 0; index < len(steps); index++ {
		state := steps[index].state
		if isViolation(state) {
			for ; index > 0; index = int(steps[index].parentIndex) {
				trace = append(trace, fmt.Sprint(steps[index].actor, " ", steps[index].action))
			}
			slices.Reverse(trace)
			return len(steps), trace
		}
		for actor := range actorCount {
			expand(state, actor, func(action string, next State) {
				if next != state && !visited[next] {
					visited[next] = true
					steps = append(steps, step{next, int32(index), uint8(actor), action})
				}
			})
		}
	}
	return len(steps), nil
}
