package simulate

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// products lists the base products in descending order of popularity.
var products = []struct {
	name, department string
	priceCents       int64
}{
	{"Soft drinks", "Beverages", 220}, {"Milk", "Dairy", 210}, {"Bread", "Bakery", 150},
	{"Cheese", "Dairy", 200}, {"Chips", "Snacks", 180}, {"Frozen dinners", "Frozen", 220},
	{"Beef", "Meat", 520}, {"Soup", "Pantry", 150}, {"Yogurt", "Dairy", 100},
	{"Canned vegetables", "Pantry", 110}, {"Frozen pizza", "Frozen", 270}, {"Cereal", "Breakfast", 240},
	{"Chocolate bars", "Snacks", 70}, {"Bananas", "Produce", 100}, {"Lunch meat", "Deli", 210},
	{"Candy", "Snacks", 170}, {"Orange juice", "Beverages", 200}, {"Bottled juice", "Beverages", 210},
	{"Crackers", "Snacks", 180}, {"Ice cream", "Frozen", 240}, {"Eggs", "Dairy", 110},
	{"Snack cakes", "Bakery", 170}, {"Sliced ham", "Deli", 340}, {"Canned meat", "Pantry", 190},
	{"Tortillas", "International", 170}, {"Sour cream", "Dairy", 150}, {"Frozen vegetables", "Frozen", 150},
	{"Cookies", "Snacks", 200}, {"Ketchup", "Condiments", 160}, {"Salad dressing", "Condiments", 180},
	{"Granola bars", "Breakfast", 210}, {"Canned fruit", "Pantry", 160}, {"Rotisserie chicken", "Prepared food", 600},
	{"Water", "Beverages", 250}, {"Rice", "Pantry", 140}, {"Broccoli", "Produce", 130},
	{"Dinner kits", "Pantry", 190}, {"Baby food", "Baby", 100}, {"Biscuit dough", "Dairy", 190},
	{"Salad mix", "Produce", 210}, {"Cake mix", "Baking", 140}, {"Onions", "Produce", 110},
	{"Beer", "Beer and wine", 690}, {"Chicken", "Meat", 410}, {"Cat food", "Pet", 170},
	{"Pasta", "Pantry", 110}, {"Potatoes", "Produce", 220}, {"Tomatoes", "Produce", 220},
	{"Trash bags", "Household", 270}, {"Coffee", "Beverages", 380}, {"Margarine", "Dairy", 130},
	{"Pasta sauce", "Pantry", 200}, {"Flour", "Baking", 180}, {"Ice pops", "Frozen", 220},
	{"Sliced cheese", "Deli", 300}, {"Apples", "Produce", 210}, {"Drink mixes", "Beverages", 100},
	{"Pork", "Meat", 520}, {"Peanut butter", "Condiments", 200}, {"Berries", "Produce", 270},
	{"Toilet paper", "Household", 360}, {"Beans", "Pantry", 120}, {"Breakfast sausage", "Meat", 290},
	{"Spices", "Baking", 180}, {"Dog food", "Pet", 340}, {"Citrus", "Produce", 170},
	{"Smoked sausage", "Meat", 290}, {"Sports drinks", "Beverages", 170}, {"Pain relievers", "Health", 480},
	{"Bacon", "Meat", 320}, {"Shampoo", "Personal care", 290}, {"Greeting cards", "General merchandise", 220},
	{"Hot dogs", "Meat", 240}, {"Paper plates", "Household", 200}, {"Grapes", "Produce", 260},
	{"Pudding", "Baking", 100}, {"Waffles", "Frozen", 200}, {"Sugar", "Baking", 200},
	{"Toothpaste", "Personal care", 260}, {"Burger patties", "Frozen", 410}, {"Cucumbers", "Produce", 100},
	{"Magazines", "General merchandise", 280}, {"Turkey", "Meat", 540}, {"Salads", "Prepared food", 270},
	{"Tuna", "Seafood", 230}, {"Peppers", "Produce", 120}, {"Cooking oil", "Baking", 280},
	{"Cleaners", "Household", 310}, {"Paper towels", "Household", 230}, {"Popcorn", "Snacks", 140},
	{"Laundry detergent", "Household", 490}, {"Butter", "Dairy", 210}, {"French fries", "Frozen", 190},
	{"Carrots", "Produce", 150}, {"Muffins", "Bakery", 170}, {"Pies", "Bakery", 220},
	{"Dips", "Deli", 270}, {"Rolls", "Bakery", 170}, {"Gravy", "Condiments", 120},
	{"Soap", "Personal care", 240}, {"Shrimp", "Seafood", 470}, {"Tissues", "Household", 200},
	{"Mushrooms", "Produce", 210}, {"Soy milk", "Dairy", 280}, {"Garlic bread", "Frozen", 190},
	{"Peaches", "Produce", 220}, {"Sandwiches", "Prepared food", 360}, {"Pickles", "Condiments", 180},
	{"Stationery", "General merchandise", 230}, {"Cut fruit", "Produce", 220}, {"Wine", "Beer and wine", 850},
	{"Tea", "Beverages", 220}, {"Nuts", "Snacks", 290}, {"Oatmeal", "Breakfast", 230},
	{"Diapers", "Baby", 900}, {"Cold remedies", "Health", 520}, {"Dish soap", "Household", 240},
	{"Noodles", "International", 90}, {"Deodorant", "Personal care", 260}, {"Salmon", "Seafood", 640},
	{"Batteries", "General merchandise", 400}, {"Vitamins", "Health", 600}, {"Cat litter", "Pet", 480},
	{"Bouquets", "Floral", 760}, {"Potted plants", "Floral", 680},
}

// tiers turns each base product into several categories, in descending order of popularity.
var tiers = []struct {
	suffix       string
	pricePercent int64
}{{"", 100}, {", store brand", 80}, {", premium", 150}, {", bulk", 190}}

// Department is a set of categories.
type Department struct{ ID, Name string }

// Category is one product category.
type Category struct {
	ID, Name, Department string
	// PriceCents is the mean price of one unit.
	PriceCents int64
	// LineShare is the expected fraction of all sale lines that fall in the category.
	LineShare float64
}

// buildAssortment returns the departments, and the categories in descending order of popularity.
func buildAssortment(profile Profile) (departments []Department, categories []Category) {
	var popularitySum float64
	for _, tier := range tiers {
		for _, product := range products {
			rank, count := len(categories), len(tiers)*len(products)
			popularity := math.Pow(computePopularity(popularityKnots, rank, count), popularityExponent)
			if profile == Grocery {
				popularity = computePopularity(groceryKnots, rank, count)
				product.department = cmp.Or(groceryDepartments[product.department], product.department)
			}
			department := Department{ID: makeID(product.department), Name: product.department}
			if !slices.Contains(departments, department) {
				departments = append(departments, department)
			}
			popularitySum += popularity
			name := product.name + tier.suffix
			priceCents := product.priceCents * tier.pricePercent / 100
			categories = append(categories, Category{makeID(name), name, department.ID, priceCents, popularity})
		}
	}
	for index := range categories {
		categories[index].LineShare /= popularitySum
	}
	return departments, categories
}

var idReplacer = strings.NewReplacer(", ", "-", " ", "-")

func makeID(name string) string { return idReplacer.Replace(strings.ToLower(name)) }
