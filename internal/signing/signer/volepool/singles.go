package volepool

import (
	"container/list"

	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// singleList holds batches of one VOLE in order of age. Each client holds tokens, so a search would visit thousands.
type singleList struct {
	order list.List
	// elements lacks the older of two singles with one name, which only a corrupt R causes. That one is never used.
	elements map[wire.VOLEID]*list.Element
}

// findSingle returns nil if the list has no VOLE of that name.
func (l *singleList) findSingle(id wire.VOLEID) *batch {
	if element := l.elements[id]; element != nil {
		return element.Value.(*batch)
	}
	return nil
}

// addSingle erases the oldest single beyond maxCount.
func (l *singleList) addSingle(single *batch, maxCount int) {
	if l.elements == nil {
		l.elements = map[wire.VOLEID]*list.Element{}
	}
	if l.elements[single.getFirstID()] = l.order.PushBack(single); l.order.Len() > maxCount {
		clear(l.removeElement(l.order.Front()).halves)
	}
}

// removeSingle takes a result of findSingle.
func (l *singleList) removeSingle(single *batch) { l.removeElement(l.elements[single.getFirstID()]) }

func (l *singleList) removeElement(element *list.Element) *batch {
	single := l.order.Remove(element).(*batch)
	if id := single.getFirstID(); l.elements[id] == element {
		delete(l.elements, id)
	}
	return single
}

func (l *singleList) eraseSingles(isSelected func(*batch) bool) {
	for next := l.order.Front(); next != nil; {
		element := next
		if next = element.Next(); isSelected(element.Value.(*batch)) {
			clear(l.removeElement(element).halves)
		}
	}
}

// appendSingles begins with the oldest.
func (l *singleList) appendSingles(batches []*batch) []*batch {
	for element := l.order.Front(); element != nil; element = element.Next() {
		batches = append(batches, element.Value.(*batch))
	}
	return batches
}
