package client

import (
	"sync"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
)

// sharedImports is what the calls of ImportKeys on one session share. Its zero value is ready for use.
type sharedImports struct {
	limit importLimit
	// queues maps a group to its *importQueue, and pools a maskSource to its *maskPool.
	queues, pools sync.Map
}

type maskSource struct {
	group uint16
	curve curve.ID
}

func (c *Client) admitImport(inputCount int) (*importTicket, error) {
	return c.imports.limit.admitCall(inputCount, c.GetGroupCount())
}

func (c *Client) getImportQueue(group uint16) *importQueue {
	queue, isFound := c.imports.queues.Load(group)
	if !isFound {
		queue, _ = c.imports.queues.LoadOrStore(group, newImportQueue(&Client{session: c.session}, group))
	}
	return queue.(*importQueue)
}

func (c *Client) getMaskPool(group uint16, scheme Scheme) *maskPool {
	pool, _ := c.imports.pools.LoadOrStore(maskSource{group, scheme.GetCurve()}, &maskPool{queue: c.getImportQueue(group), scheme: scheme})
	return pool.(*maskPool)
}
