#include "matching/index/bit_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"

namespace weir::match {

BitTable::~BitTable() {
  for (std::vector<BitShelf>& shelves : shelves_)
    for (BitShelf& shelf : shelves)
      while (shelf.first_page) free_last_page(shelf);
}

// Each guard divides the shelves, and starting on a shelf takes as long as ten programs.
BitTable::Prepared BitTable::prepare(const Filter& filter) {
  constexpr std::size_t kProgramsOnAShelf = 32;
  formula_.read(filter);
  writer_.write(formula_, filter.footprint().work_to_check(kUsualStringBytes),
                /*wants_weak_guards=*/programs() >= kProgramsOnAShelf * shelf_count_);
  return {writer_.is_exact(), writer_.programs().size() + writer_.arithmetic().size() > 1};
}

std::string BitTable::describe(const Filter& filter) {
  const bool is_exact = prepare(filter).is_exact;
  const auto is_unindexed = [](const BitProgramWriter::Program& program) {
    return program.guard == kEveryEvent && program.shape.words() == 0;
  };
  const std::size_t programs = writer_.programs().size(), tests = formula_.tests().size();
  for (const std::uint32_t test : formula_.tests()) tests_.release(test);
  if (!is_exact && std::ranges::any_of(writer_.programs(), is_unindexed)) return "checked against every event";
  if (!writer_.arithmetic().empty()) return "looked up by its own constants, in a tree";
  return fmt::format("tested on many events at once, by {} {} over {} shared {}{}", programs,
                     programs == 1 ? "program" : "programs", tests, tests == 1 ? "test" : "tests",
                     is_exact ? "" : ", and then checked");
}

std::span<std::uint32_t> BitTable::places_of(Entry entry) const {
  return {reinterpret_cast<std::uint32_t*>(pool_[entry] + sizeof(Header)), load<Header>(pool_[entry]).places};
}

BitTable::Entry BitTable::add(Link link) {
  const auto programs = writer_.programs();
  attributes_.clear();
  for (const Step& step : writer_.steps())
    for_each_name_in(ExpressionNode::root_of(step.attribute), [&](Bytes name) {
      if (is_expression(name)) return;
      const Attribute* known = catalog_.attributes().find(name);
      if (!known || !std::ranges::count(attributes_, known->id)) attributes_.push_back(catalog_.acquire(name).id);
    });
  const Header header{std::uint16_t(programs.size()), std::uint16_t(formula_.tests().size()),
                      std::uint16_t(writer_.arithmetic().size()), std::uint16_t(attributes_.size())};
  const Entry entry = pool_.allocate(header.lines());
  store(pool_[entry], header);
  std::uint32_t* number = places_of(entry).data();
  for (const BitProgramWriter::Program& program : programs) *number++ = insert(program, link);
  number = std::ranges::copy(formula_.tests(), number).out;
  for (const auto [scope, required, first, count] : writer_.arithmetic()) {
    if (scope >= points_in_scope_.size()) points_in_scope_.resize(scope + 1);
    ++points_in_scope_[*number++ = scope];
    *number++ = trees_.add(scope, writer_.steps().subspan(first, count), link, required).value();
  }
  std::ranges::copy(attributes_, number);
  ++filters_;
  ++additions_;
  return entry;
}

void BitTable::prefetch_places(Entry entry) const {
  constexpr std::size_t kMost = 64;
  const auto places = places_of(entry);
  for (const std::uint32_t place : places.first(std::min(places.size(), kMost))) prefetch_line(&places_[place]);
  if (const std::optional<ConstantTrees::Entry> point = first_point_of(entry)) trees_.prefetch(*point);
}

void BitTable::prefetch_leaf(Entry entry) const {
  if (const std::optional<ConstantTrees::Entry> point = first_point_of(entry)) trees_.prefetch_leaf(*point);
}

std::optional<ConstantTrees::Entry> BitTable::first_point_of(Entry entry) const {
  const auto header = load<Header>(pool_[entry]);
  return header.points == 0 ? std::nullopt : std::optional(places_of(entry).data()[header.places + header.tests + 1]);
}

void BitTable::remove(Entry entry) {
  const auto header = load<Header>(pool_[entry]);
  const auto places = places_of(entry);
  const std::span<const std::uint32_t> tests(places.data() + places.size(), header.tests);
  for (const std::uint32_t test : tests) tests_.prefetch(test);
  for (const std::uint32_t place : places) {
    erase(places_[place]);
    places_.erase(place);
  }
  const std::uint32_t* number = tests.data() + tests.size();
  for (std::size_t left = header.points; left > 0; --left) {
    --points_in_scope_[*number++];
    trees_.remove(*number++);
  }
  for (const AttributeId id : std::span(number, header.attributes)) catalog_.release(catalog_.attributes()[id]);
  for (const std::uint32_t test : tests) tests_.release(test);
  pool_.free(entry, header.lines());
  --filters_;
}

std::vector<BitShelf>::iterator BitTable::find_shelf(Bitmap guard, BitShape shape) {
  return std::ranges::lower_bound(shelves_[guard], shape.bits(), {},
                                  [](const BitShelf& shelf) { return shelf.shape.bits(); });
}

std::uint32_t BitTable::insert(const BitProgramWriter::Program& program, Link link) {
  if (program.guard >= shelves_.size()) shelves_.resize(program.guard + 1);
  auto shelf = find_shelf(program.guard, program.shape);
  if (shelf == shelves_[program.guard].end() || shelf->shape.bits() != program.shape.bits()) {
    shelf = shelves_[program.guard].insert(shelf,
                                           {program.shape, 0, std::uint8_t(program.shape.words()), 0, program.guard});
    ++shelf_count_;
  }
  if (shelf->size == shelf->capacity * shelf->pages()) {
    if (shelf->capacity < BitShelf::kFullPage)
      resize_page(*shelf, std::max(2 * shelf->capacity, 2));
    else
      add_page(*shelf);
  }
  const std::uint32_t index = shelf->size++, place = places_.insert({program.shape, index, program.guard});
  std::copy_n(writer_.words().begin() + program.first, shelf->words, shelf->program(index));
  *shelf->owner(index) = {link, place};
  return place;
}

// The last program of the shelf fills the gap.
void BitTable::erase(Place place) {
  const auto shelf = find_shelf(place.guard, place.shape);
  if (const std::size_t last = --shelf->size; last != place.index) {
    std::copy_n(shelf->program(last), shelf->words, shelf->program(place.index));
    *shelf->owner(place.index) = *shelf->owner(last);
    places_[shelf->owner(last)->place].index = place.index;
  }
  if (shelf->size == 0) {
    while (shelf->first_page) free_last_page(*shelf);
    std::vector<BitShelf>& shelves = shelves_[place.guard];
    shelves.erase(shelf);
    if (shelves.empty()) shelves.shrink_to_fit();
    --shelf_count_;
  } else if (shelf->pages() > 1) {
    if (shelf->size + BitShelf::kFullPage / 4 <= (shelf->pages() - 1) * BitShelf::kFullPage) free_last_page(*shelf);
  } else if (shelf->size <= shelf->capacity / 4) {
    resize_page(*shelf, shelf->capacity / 2);
  }
}

void BitTable::resize_page(BitShelf& shelf, std::size_t capacity) {
  BitShelf resized{shelf.shape, shelf.size, shelf.words, std::uint8_t(capacity), shelf.guard};
  add_page(resized);
  if (shelf.first_page) {
    std::copy_n(shelf.program(0), shelf.size * shelf.words, resized.program(0));
    std::copy_n(shelf.owner(0), shelf.size, resized.owner(0));
    free_last_page(shelf);
  }
  shelf = std::move(resized);
}

void BitTable::add_page(BitShelf& shelf) {
  char* const page = static_cast<char*>(pool_.allocate_unpooled(shelf.lines_of_a_page()));
  if (!shelf.first_page) {
    shelf.first_page = page;
    return;
  }
  if (!shelf.later_pages) shelf.later_pages = std::make_unique<std::vector<char*>>();
  shelf.later_pages->push_back(page);
}

void BitTable::free_last_page(BitShelf& shelf) {
  pool_.free_unpooled(shelf.page(shelf.pages() - 1), shelf.lines_of_a_page());
  if (shelf.pages() > 1)
    shelf.later_pages->pop_back();
  else
    shelf.first_page = nullptr;
}

void BitTable::learn(std::span<const std::string> events) {
  WEIR_CHECK(events.size() <= kGroupSize);
  const std::vector<Bytes> bytes(events.begin(), events.end());
  const auto reader = std::make_unique<EventReader>(catalog_);
  reader->read(bytes);
  Bitmaps bitmaps(tests_);
  bitmaps.fill({reader.get(), 1}, events.size());
  std::vector<std::uint16_t> passed(tests_.limit());
  bitmaps.for_each_in_use([&](Bitmap bitmap) {
    for (const std::uint64_t word : bitmaps[bitmap]) passed[bitmap] += std::popcount(word);
  });
  tests_.learn(events.size(), passed);
}

std::size_t BitTable::memory_bytes() const {
  return tests_.memory_bytes() + trees_.memory_bytes() + places_.size() * sizeof(Place) +
         shelf_count_ * sizeof(BitShelf);
}

}  // namespace weir::match
